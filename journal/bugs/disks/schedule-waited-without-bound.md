# A busy neighbour, a drain or a stopped clock stopped a schedule

Found by a test of release 0.6.0, on the real programs.

**How it showed.** A VM with an interval of a minute got no snapshot for 130 s, and a recovery then lost all of that.

**Cause.** `IsBusyFor` counted every tenant's snapshots on the host. Any move ruled a snapshot out, even one that only waited. `SchedulesToRun` returned nothing while the clock was stopped.

**Fix.** A schedule waits only for its own VM's snapshot, or its tenant's scheduled ones, since the host's turns are fair. A snapshot is allowed until a move takes its turn, and while the guest ignores its button. A stopped clock holds only pruning and recovery, and its start takes back the times that a guess had put far ahead. No snapshot is taken while a move copies the disk. [Three more waits](schedule-awaited-dead-target.md) were ended later.

**Tests.** `TestSchedulesKeepTheirPromisesBesideObstacles`, `TestAStoppedClockHoldsPruningAndItsGuessDelaysNoSnapshot`.

**Cost.** A move may wait for one snapshot. A host may have one scheduled snapshot of each tenant in its queue.
