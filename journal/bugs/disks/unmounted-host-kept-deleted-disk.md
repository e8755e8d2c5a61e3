# A host without its mount reported a deleted VM's disk gone

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

**Found by** a model tester of guests' disks.

**How it showed.** A VM was deleted while its host lacked its `qemu/` mount. The order counted as carried out, and once mounted the disk was set aside for good. The host's other VMs failed with the advice to discard their disks.

**Cause.** The scan of disks ignored the missing mount, and a claim looked for the disk before it asked about the mount.

**Fix.** Both now fail first with the mount as their reason, so the order waits.

**Test.** `TestNoDiskIsMadeBeneathAMount`.

**Cost.** None.

**Still open.** The scan after a late mount reads no record, so a guest that had crashed boots unasked. `status` does not name the missing mount. Neither has a test, and no fix was tried.
