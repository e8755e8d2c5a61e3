# A dead target or a wrong time of day still stopped a schedule

Found by a review of the fix for waiting schedules. The first wait was then shown on the real programs, and the others in unit tests.

**How it showed.** A live move whose target died just as it took its turn stayed in `binding`, and its running guest got no snapshot for as long as the target was away. With the cluster's clock stopped, none was taken while the leader's time of day was behind the log's, or after a time of day that was ahead had been set right. Also, a new interval took away a new VM's second snapshot.

**Cause.** `binding` counted as work on the disk. The leader's guess was held at the log's last time, and turns that a guess had put far ahead were taken back only when the clock started.

**Fix.** Snapshots go on in `binding`, and the mirror waits for one. A guess counts on from the log's last time by the steady clock. While the clock is stopped, the leader looks at the schedules every 10 s, and takes back turns that are over an interval ahead.

**Tests.** `TestAGuestIsSavedWhileItsLiveMoveAwaitsADeadTarget`, `TestAGuessKeepsPaceThoughTheWallClockIsBehindTheLog`, `TestAGuessThatGoesBackDelaysNoSnapshotWhileTheClockStaysStopped` and `TestANewIntervalLeavesANewVMItsSecondSnapshot`.

**Cost.** A move may hold its turn through one snapshot. While the clock is stopped, a turn of the schedules reads them all.
