# `status` passed before a new controller had any history

What was left of [bug 36](bug-replacing-loses-history.md). Found by a model tester of the operator's tools.

**How it showed.** With 300 MiB of history, `status --wait` passed 1.4 s after a new controller started. The manual takes that as leave to replace the next.

**Cause.** `status` asked about histories while it waited for the newcomer to catch up. One that has loaded no snapshot has no gap, and by the end of the call it had caught up.

**Fix.** It asks after the roll call. A store also counts a snapshot that it has been told of and has yet to note.

**Test.** `TestASnapshotsGapCountsBeforeItIsWritten`. The order has no test of its own: the question takes the roll call as an argument.

**Cost.** `status` takes one more round trip.
