# A running guest that lost its folder showed as crashed

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

A lead of a model tester of the fix for [bug 29](../../bug-numbers.md).

**How it showed.** The VM was `crashed`, with "QEMU ended unexpectedly", and stayed so when the folder came back.

**Cause.** QEMU's lock and monitor are in the folder, so their loss looked like its death. A crashed guest is not started again unasked.

**Fix.** A guest that ends with no folder is `failed` for its missing disk, which the agent tries again every 5 s.

**Test.** `TestAGuestThatLosesItsFolderFailsUntilItIsBack` in `qemu`.

**Cost.** None.
