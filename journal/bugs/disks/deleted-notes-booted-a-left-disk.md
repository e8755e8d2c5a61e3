# Deleted notes let a restore boot a disk that its VM had left

Found by a test of 0.6.0 that followed the manual's advice for damaged notes.

**How it showed.** A VM was recovered from a dead host. A third host's `qemu-notes.json` was damaged, and deleted. When the VM's new host was lost and an earlier backup restored, the VM ran on its old disk, and nothing said so.

**Cause.** A host with no file of notes reported no switch, as one that had never heard of any does. The running cluster never sent the notes again.

**Fix.** The empty file `qemu.noted` says that a host has had notes, so it knows when they are lost. It tells the log, which sends it the note of every VM that has an earlier disk anywhere. If a restore comes first, that host's census does not count as heard. Its own disks then boot only if every other host is heard, since a move is noted by its two hosts alone.

**Tests.** `TestNoLeftDiskBootsBecauseAHostHasLostItsNotes`, `TestADiskWhoseOwnHostHasLostItsNotesBootsOnlyIfEveryOtherIsHeard` and `TestDeletedNotesCountAsLostUntilAllHaveBeenSentAgain`.

**Cost.** A store's status, spec and record have new fields. Each assignment of such a host looks through all disks, until it has written its notes. Notes that were deleted before the upgrade are not known to be lost. The note of a VM that has since been deleted is not sent again.
