# A healthy guest was crashed for a copy that nobody made

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by model testers of guests' disks and of the operator's tools. 0.3.0 does not have it.

**How it showed.** A backup with `cpio -o -a`, which only reads, crashed every guest of its host. And a guest whose `disk.qcow2` was a symbolic link crashed at every reboot.

**Cause.** Any change to the time of `seed.iso` or `qmp.sock` counted as a copy, and cpio puts times back in whole seconds.
The watch of a disk leaves out QEMU's writes only if QEMU has it by a removed name. A symbolic link leads to one that stays. So does NFS, which renames an open file instead of removing it.

**Fix.** Times count only for a guest that has no watch, and only in whole seconds. Before each launch the agent writes the disk's first byte again, through QEMU's descriptor. If the watch shows that, QEMU gets none.

**Tests.** `TestABackupThatPutsTimesBackCrashesNoGuest` and `TestAGuestWhoseDiskIsALinkIsNotCrashedForItsOwnWrites`. NFS itself was not tried.

**Cost.** With no watch, a `cp` of the disk alone goes unseen (`TestKnownAGuestWhoseDiskIsALinkRunsOnUnderACopy`).

**Rejected.** Giving the second name to the link's target. That puts a file into a folder of the operator's, fails where there are no hard links, and does nothing for NFS.
