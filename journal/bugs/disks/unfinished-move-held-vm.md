# A restore held a VM for a copy that was never whole

**Superseded** in 0.6.0 by [notes of switches](../../decisions/switch-notes.md). What was left of it is fixed, since no note names a copy before its switch. The rest of this page describes 0.5.0.

Found by a model tester of [the fix that caused it](restore-missed-disk-on-absent-host.md), before the release. **It is narrowed, and a part is open.**

**How it showed.** A site lost power early in a live move's step `migrating`, and was restored. The VM was `failed` for a disk that no host had, though every host had reported.

**Cause.** The source noted its heir before it copied the memory, which can take minutes. The target deletes a blank copy with no report.

**Fix.** The source notes the heir once the guest is paused, just before it sends the last of the memory.

**Rejected.** Going by the verdict alone. A guest goes on at its target with no verdict if its source is declared off.
Taking the target's census for proof that the copy never ran. The VM may have moved on from there to a host that is away.

**Cost.** A live guest's pause has one more sync of a folder.

**What remains.** A move that breaks in that pause, or in a cold copy's last sync, still holds its VM if the log is lost before it calls the move off.
[Two prototypes](unmade-heir-held-vm.md) were dropped, since each lets an old disk boot. One had the target keep and report its blank copy. That shows only that the VM never ran on that copy: with both hosts away, its disk may have been discarded, and it may have run elsewhere.

**Tests.** `TestAGuestThatIsTooBusyToMoveRunsOn`, and `TestKnownACopyThatWasCutShortAtItsVeryEndHoldsItsVM` for what remains.
