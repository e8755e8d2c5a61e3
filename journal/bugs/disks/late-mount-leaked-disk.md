# After a late mount, a delete left the disk for ever

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of the fixes for [bugs 26 to 29](../../bug-numbers.md).

**How it showed.** `qemu/` was mounted after the agent had started. A stopped VM that was deleted later kept its disk, and `status` said nothing.

**Cause.** The driver read `guests/` only as it opened, and the agent reported an order done if the driver's memory lacked the disk.

**Fix.** Before each pass the agent has the driver look for new folders. They are then deleted by order, or set aside, like any other. The disk of a VM that was deleted before the mount is set aside, and `status` notes it.

**Test.** `TestAFolderThatComesLateIsListed` in `qemu`, and `TestADiskThatCameLateIsDeletedOrKept` in `agent`.

**Cost.** One more reading of a folder in each pass.
