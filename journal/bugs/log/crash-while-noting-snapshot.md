# A kill as a snapshot is noted destroys the data at the start after next

[Bug 30](../../bug-numbers.md). Found by a model tester of the store.

**How it showed.** A controller was killed while the log's record of a new snapshot was being synced. It started and served. At its next start it deleted its only snapshot, and neither it nor `salvage` could open the folder.

**Cause.** The record counts only once a commit index covers it, and that is a second write. After a kill between the two, the first start took the older snapshot and deleted the newer file.
Later commits made the stray record count. The second start chose it, and deleted every other snapshot before it found that this one was gone. A follower that was installing the leader's snapshot had the same gap.

**Fix.** A start takes the newest record whose file is there, and deletes nothing until that file has loaded and the log has been accepted. `salvage` deletes no snapshot.
A folder that 0.3.0 left between the two starts opens whole.

**Tests.** `TestAKillAtAnyWriteOfASnapshotLosesNothing` cuts the log after each record of saving and of installing a snapshot, and after pruning, and then starts three times with writes between.
`TestNoSnapshotIsDeletedUnlessTheCurrentOneOpens` covers the order.

**Cost.** None. The format is unchanged.

**Not taken.** Writing the commit index first would close the gap for a replica's own snapshot, but a follower cannot claim a commit that its log lacks, and folders of 0.3.0 would stay at risk.
