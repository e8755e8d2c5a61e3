# `salvage` writes uncommitted changes into the live history

[Bug 38](../../bug-numbers.md). Found by a model tester of the operator's tools.

**How it showed.** A leader that was cut off was salvaged, and then started again. Its trail kept changes that never committed, in place of a real revocation.

**Cause.** `salvage` replayed the whole log into the folder's own history. It also opened the log for writing, which cut a torn tail.

**Fix.** It reads the log and the files read-only, and keeps the replayed records in memory.

**Tests.** `TestSalvageChangesNothingAndDatesTheState`, `TestSalvageJoinsTheFilesToTheReplayedLog`.

**Cost.** None. A trail that 0.3.0 has forged stays so, until `history/` is deleted and copied again.
