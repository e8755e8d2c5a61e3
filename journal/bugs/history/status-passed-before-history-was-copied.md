# `status` passed before a new controller had any history

What was left of [bug 36](replacing-loses-history.md). Found by a model tester of the operator's tools.

**How it showed.** With 300 MiB of history, `status --wait` passed 1.4 s after a new controller started. The manual takes that as leave to replace the next.

**Cause.** `status` asked about histories while it waited for the newcomer to catch up. One that has loaded no snapshot has no gap, and by the end of the call it had caught up.

**Fix.** It asks after the roll call. A store also counts a snapshot that it has been told of and has yet to note.

**Test.** `TestASnapshotsGapCountsBeforeItIsWritten`. The order has no test of its own: the question takes the roll call as an argument.

**Cost.** `status` takes one more round trip.

**The fix made `status` too slow**, as another model tester found. With one voter paused and another's API port closed, the two waits added up to 3 s, and the client gives up after 2.5 s.
The question now ends 2 s after the request began. A deadline alone would call a distant API closed, so a first look runs beside the roll call: one that answered then, and not afterwards, is only said to be late.
That costs one more request to each controller. The test is `TestStatusAnswersInTimeAfterASlowRollCall`.

**After a restore.** A model tester of the operator's tools saw `status` pass in 3 of 49 joins, each with a restart just after the joiner had loaded a snapshot.
By reading, a restore's snapshot lists no controller, so the joiner asked nobody and counted its gap as sought. It now seeks nothing until its state lists itself. The test is `TestAGapIsNotSoughtBeforeTheOtherReplicasAreKnown`.
