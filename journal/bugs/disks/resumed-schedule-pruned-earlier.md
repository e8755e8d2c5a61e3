# Pausing a schedule deleted all but 24 of its snapshots

Found by a test of release 0.6.0, on the real programs.

**How it showed.** After `--snapshot-every off` and `--snapshot-every 1h`, seven of 30 snapshots were deleted.

**Cause.** The end forgot `keep`, and the new schedule took every scheduled snapshot for its own.

**Fix.** `Schedule.Began` is the version that began it, and it prunes nothing earlier. A schedule of 0.6.0 has zero there, and goes on as it did. One that ends and begins again within one change never ends, and keeps its `keep`; that pair also got a limited token past its check.

**Tests.** `TestAScheduleThatBeginsAgainLeavesTheEarlierOnesSnapshots`, `TestAScheduleThatEndsAndBeginsInOneChangeKeepsAsMany`, `TestSchedulesKeepTheirPromisesBesideObstacles`.

**Cost.** The earlier snapshots stay, and count for the quota, until their owner deletes them.
