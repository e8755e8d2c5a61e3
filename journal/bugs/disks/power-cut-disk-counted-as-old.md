# After a power cut, the latest disk could count as an old copy

Its VM stayed off until `disk accept`, and the operator was told to look for a later disk that did not exist. There were two causes.

- The run's link had the birth time of the guest's file. Until a fix of July 2025, btrfs left that time out of the log that a sync writes, so a power cut changed it for any file that had just been synced. This was read in the kernel's patch to `fill_inode_item` in `tree-log.c`, and was not reproduced. The link now has the file's handle, which file systems keep through a crash for the sake of NFS. The birth time remains for a file system that has no handles.
- All stores of a host shared one note of the beat. If a boot lacked the mount and the operator accepted the bare folder, that store's beat went on, and the real one then seemed to be rolled back. Each store now has its own note.

**Tests.** `TestAnotherStoresBeatCondemnsNoDisk` and `TestARunsLinkNamesItsFileAfterAPowerCutAndNoCopy`.
