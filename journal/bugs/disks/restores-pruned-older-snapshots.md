# Looking for the last good snapshot deleted the others

Found by a test of release 0.6.0, on the real programs. A review found that a longer interval did the same, and that a quarantine held no pruning.

**How it showed.** Each `vm restore` was followed by a scheduled snapshot, which pushed the oldest out. Two tries deleted the two that were still to be tried.

**Cause.** `followSchedule` made the schedule due at once for a new disk or interval, and pruning goes by count.

**Fix.** Only a schedule's first snapshot is taken at once. After a change of the interval, the next is one new interval after the last. Nothing is pruned in an operator's quarantine. A schedule that meets its quota prunes too, since it could otherwise never take the snapshot that lets it prune what it had to keep.

**Tests.** `TestNeitherARestoreNorALongerIntervalTakesASnapshotOutOfTurn`, `TestAnOperatorsQuarantineHoldsPruningAndAFullQuotaDoesNotOutlastIt`, and `TestSchedulesKeepTheirPromisesBesideObstacles`, which wants the history to span its intervals.

**Cost.** A restored or imported disk is first saved in its next slot. In a long quarantine, a schedule fails at the quota.
