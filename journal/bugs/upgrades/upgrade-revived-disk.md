# The upgrade brought a discarded disk back

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

The last part of [bug 29](../../bug-numbers.md). Found by a model tester of its fix.

**How it showed.** While a host's agent was down between 0.3.0 and 0.3.1, its guest was moved away and back with `--discard-disk`. The new agent booted the discarded disk.

**Cause.** An unlabelled folder was taken for the disk of the VM with its id, since the agent could not tell a fresh order from one that 0.3.0 had carried out.

**Fix.** It now can, by [the boot number in the order](old-order-deleted-new-disk.md). A folder that an order covers is deleted, and never labelled.

**Test.** `TestWhatAnAssignmentDoesToADisk` ("a move during the upgrade") in `agent`. Its row "an upgrade after a move" now gives the folder the later boot number that such a folder has.

**Cost.** None.
