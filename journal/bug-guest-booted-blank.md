# A guest booted blank and showed as running

Bug 29, and the leads about a missing mount and an unreadable `guest.json`. Found by a model tester of guests.

**How it showed.** A host that enrolled again from an empty folder, as the manual advised, booted its guests blank beside their old QEMUs. So did a second restore, with the disk in `qemu/kept/`. A VM that was moved away and back booted from the disk that had been discarded.

**Cause.** Nothing told a host whether a disk should exist, or which.

**Fix.** A spec names its disk, and says whether the host has had it. The host takes that disk back from `qemu/kept/`, or fails the VM and looks again every 5 s, so a late mount heals by itself. A QEMU that has lost its folder is found by its tap device, and ended. The manual and `agent join` now say to remove only the three files of the host's identity. A record that cannot be read restarts its own guest, on its disk.

Another model tester then restored a backup from before a guest's claim, and it booted blank though it had run and moved since. Every guest of a backup now counts as having a disk, those that 0.3.0 placed included, so one that never ran fails too, and on a lone host must be made again (`TestAGuestThatABackupHasAsUnclaimedGetsNoBlankDisk`).
That missed a host that had made the folder before it lost the guest, since an `unused` folder may get a blank disk. A restored VM now takes that mark from its folder (`TestAnUnusedFolderGetsNoBlankDiskAfterARestore`).

**Test.** `TestAGuestWhoseDiskIsMissingGetsNoBlankOne`, `TestOneGuestsRecordStopsNoAgent` and `TestAGuestThatHasLostItsFolderIsEnded` in `qemu`; `TestWhatAnAssignmentDoesToADisk` in `agent`.

**Cost.** A guest that was deleted after a backup is `failed` once that is restored, where it used to boot blank. So is one that lost its folder after its claim, though it never ran.

**What is left.** Both have a test in `qemu` that is expected to fail.

- Controllers of 0.3.0 send the same spec for a new guest as for one that has run, so an agent that is upgraded first gives a missing folder a blank disk, as 0.3.0 does. A list on the host would not do: under them a VM also leaves and returns with its disk discarded, and ids are issued again. The manual upgrades the controllers first (`TestKnownOldControllersLetAMissingDiskBootBlank`).
- A spec says that it is restored only until the VM's next start, stop or reboot. If that comes before the host has looked at an `unused` folder, the spec is that of a claimed guest that was rebooted during its download, which must boot (`TestKnownAStartBeforeItsHostHearsOfARestoreBootsBlank`). Telling them apart takes a new mark in the state.
