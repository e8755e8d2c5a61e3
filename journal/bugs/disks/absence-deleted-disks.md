# A host deleted every disk that its list lacked

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

[Bug 28](../../bug-numbers.md). Found by a model tester of guests.

**How it showed.** A machine that enrolled under a new name deleted all its guests. So did a host whose only controller had an older `data/`.

**Cause.** Within an epoch, absence from the host's list was taken for deletion.

**Fix.** A delete, a move or a drain adds an order for that very disk to the host's record. It travels with the host's VMs until the host reports it carried out. Any other disk is set aside in `qemu/kept/`, and `status` counts those. The file `vms-epoch` is no longer used.

**Test.** `TestAnOrderToDeleteADiskLastsUntilItIsCarriedOut` in `state`, and `TestWhatAnAssignmentDoesToADisk` in `agent`. `TestOnlyADeleteRemovesADisk` there expected absence to delete, and now gives an order.

**Cost.** One more logged report for each deleted guest. Orders for a host pile up, at about 30 bytes each, until its agent is upgraded. A guest that was deleted under 0.3.0, while its host was off until after the upgrade, has no order, so its disk is set aside. Kept disks are a note in `status` and not a problem, since `status --wait` must succeed after a restore.
