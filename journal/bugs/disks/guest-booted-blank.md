# A guest booted blank and showed as running

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

[Bug 29](../../bug-numbers.md), and the leads about a missing mount and an unreadable `guest.json`. Found by a model tester of guests.

**How it showed.** A host that enrolled again from an empty folder, as the manual advised, booted its guests blank beside their old QEMUs. So did a second restore, with the disk in `qemu/kept/`. A VM that was moved away and back booted from the disk that had been discarded.

**Cause.** Nothing told a host whether a disk should exist, or which.

**Fix.** A spec names its disk, and says whether the host has had it. The host takes that disk back from `qemu/kept/`, or fails the VM and looks again every 5 s, so a late mount heals by itself. A QEMU that has lost its folder is found by its tap device, and ended. The manual and `agent join` now say to remove only the three files of the host's identity. A record that cannot be read restarts its own guest, on its disk.

Another model tester then restored a backup from before a guest's claim, and it booted blank though it had run and moved since. Every guest of a backup now counts as having a disk, those that 0.3.0 placed included, so one that never ran fails too, and on a lone host must be made again (`TestAGuestThatABackupHasAsUnclaimedGetsNoBlankDisk`).
That missed a host that had made the folder before it lost the guest, since an `unused` folder may get a blank disk. Taking that mark from the folder was not enough: two model testers started a guest that the backup had as stopped, so that its host never saw it as restored.
The state now marks a restored guest until it is placed again, and no such guest gets a blank disk (`TestAnUnusedFolderGetsNoBlankDiskAfterARestore`, `TestARestoredGuestGetsNoBlankDiskUntilItIsPlacedAgain`).

**Test.** `TestAGuestWhoseDiskIsMissingGetsNoBlankOne`, `TestOneGuestsRecordStopsNoAgent` and `TestAGuestThatHasLostItsFolderIsEnded` in `qemu`; `TestWhatAnAssignmentDoesToADisk` in `agent`.

**Cost.** A guest that was deleted after a backup is `failed` once that is restored, where it used to boot blank. So is one that lost its folder after its claim, though it never ran.

**What is left.** Both have a test in `qemu` that is expected to fail.

- Controllers of 0.3.0 send the same spec for a new guest as for one that has run, so an agent that is upgraded first gives a missing folder a blank disk, as 0.3.0 does. A list on the host would not do: under them a VM also leaves and returns with its disk discarded, and ids are issued again. The manual upgrades the controllers first (`TestKnownOldControllersLetAMissingDiskBootBlank`).
- A model tester of the core drained a stopped guest, and restored a backup from after that. It cannot start until it is moved again, though it never had a disk there (`TestKnownARestoreStrandsAGuestThatNeverHadADisk`).
  Claiming stopped guests would not help. The backup and the host's folder are the same whether or not the guest has since run on another host, which may be away or gone. A blank boot is the worse mistake, so the refusal stays, and now says why.
