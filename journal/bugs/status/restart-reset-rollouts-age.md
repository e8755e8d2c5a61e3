# A restart reset the age of a stuck rollout

Found by a model tester.

**How it showed.** After a rolling restart, `PalisadeRolloutStuck` cleared while the rollout was still stuck. With a change 15.5 s old, the three controllers exported 3.3, 2.2 and 1.0 s, and `status` said that it had waited 3.4 s.

**Cause.** The age was the time since that replica had applied the version, and a restart applies it again. Under load that memory also reaches back only a minute or two.

**Fix.** Each unconfirmed change keeps its command's date in the state. What is shown is the greater of the old age and the time since that date, by the clock that the controllers agree on. Leases and waits do not use it.
A restore dates all of them anew. The history has the same dates, but metrics must not wait for its disk.

**Tests.** `TestAStuckRolloutKeepsItsAgeThroughARestart`, on real programs, and `TestARolloutsAgeOutlastsASnapshotButNotARestore`.

**Cost.** 12 bytes in a snapshot for each unconfirmed change. If most controllers' clocks step forward, a change that is open just then looks older by as much.

**The fix fired the alert on a healthy fleet**, as another model tester found. A lone controller leads while it replays its log, and it aged changes whose confirmation it had yet to replay.
The dates now count only once it has applied all that was committed before its start. The test is `TestAChangeIsNotAgedWhileTheLogIsReplayed`.

**What is left.** A change from before every controller ran 0.3.1 has no date. A host's lag still counts from the controller's start, and no alert reads it.
