# A snapshot does not wait for a restore's census

Found by a model tester as `census-snapshot-saves-old-disk`. It is open, and no fix has been tried.

**How it shows.** A VM gets a new disk after a backup, and the cluster is restored while that disk's host is down. A snapshot then saves the old disk, and is ready with no warning. After the census it is refused.

**Cause.** Boots and moves wait for `AwaitsCensus`, and a snapshot does not.

**Test.** `TestKnownASnapshotDoesNotWaitForTheCensus`.
