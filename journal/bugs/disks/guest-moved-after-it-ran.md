# A guest that had run was moved, and its disk deleted

[Bug 27](../../bug-numbers.md). Found by a model tester of guests.

**How it showed.** A guest booted during an outage of the controllers and stored data. Its host then lost its lease, so the VM started elsewhere from its image, and the host deleted the disk. A restore did the same to a guest that first ran after the backup.

**Cause.** That no report said "running" was taken for proof that the guest had no disk.

**Fix.** A guest is placed `Unclaimed`. Its agent makes and syncs its folder, reports `Claimed`, and boots it only once the log has that. The controllers move only unclaimed guests by themselves, and such a move orders no disk deleted. No guest counts as unclaimed if it comes from a backup, from before the upgrade, or is on an agent of 0.3.0.

**Test.** `TestOnlyAGuestThatCannotHaveRunIsMovedUnasked` and `TestAClaimIsLeaveToRun` in `state`; `TestWhatAnAssignmentDoesToADisk` in `agent`.

**Cost.** A guest's first start on a host takes one more logged command and one more pull. If the host is lost after its claim, as during the image's download, the create answers `vm_failed` and the guest waits for that host. VMs with no image are placed as before.

**Rejected.** Never moving a guest: a create on a host that has just died would fail, against the manual.
