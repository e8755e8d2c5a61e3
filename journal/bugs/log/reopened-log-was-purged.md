# The library's purger deleted a log that was being reopened

**How it showed.** After a briefly full disk, a lone controller was paused for 5 s just as it reopened its log. Only the newest segment was left, and it never started again.

**Cause.** etcd's purger deletes every segment but the last on which it can get a lock. It never looks at a snapshot, and only the open log's locks kept it off.

**Fix.** The store deletes segments itself, by their indexes, after it has recorded the snapshot that covers them. It syncs the folder after each, so that a power cut leaves no gap.

**Rejected, on paper.** To stop the purger while the log is reopened. Deletion would still have rested on who holds which lock.

**Test.** `TestOnlyASnapshotDeletesSegments`.
