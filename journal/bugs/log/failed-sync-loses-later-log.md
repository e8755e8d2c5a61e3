# After one failed sync, a reboot lost all later changes

Found by a model tester as `failed-sync-then-restart-loses-log`. Release 0.4.0 has it too.

**How it showed.** Three controllers had thin volumes of one pool, which was full for a moment. Their syncs failed, and they stopped. Room was made, they started, and they acknowledged a revocation and 20 more changes. After a clean reboot all three logs were corrupt, and a salvage gave nothing back.

**Cause.** Linux keeps the pages of a failed write-back, and marks them clean. The next run read the failed write from the page cache, took it for durable, and appended after it. So the disk had a hole in mid-log. The history had the same fault with no restart, since it repeats a failed sync, and the second one succeeds. A run that was killed between a write and its sync also left entries that the next one acknowledged unsynced.

**Fix.** `Again`, in package `fsync`, reads a file, drops its pages, reads it from the disk, and writes back what differs. A start does that to the log's last segment, and the history does it in place of each sync. Each costs two reads of up to 16 MiB.

| other option | why not |
| --- | --- |
| Drop the pages, and read the log from the disk | It would destroy the only copy of a log that 0.4.0 has already appended to. |
| Copy the segment to a new file | A full disk has no room for that. |
| Write the cached pages again without dropping them | Every start would rewrite acknowledged entries, and need room on btrfs. |

Usage, snapshots of the state and hosts' files are written anew after a failure, so they lack the fault.

**Tests.** `TestWhatIsLoggedAfterAFailedSyncSurvivesAReboot` and `TestEntriesWhoseSyncHasFailedSurviveAReboot` use ext4 on a loop device whose backing store fills. Both fail if the pages are not dropped.
