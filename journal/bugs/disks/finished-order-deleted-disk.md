# A finished order deleted a folder that was put back

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of operators' tasks. The fixes for [bugs 26 to 29](../../bug-numbers.md) caused it; 0.3.0 does not have it.

**How it showed.** A VM was deleted by mistake, and its host deleted the disk. The operator later moved a copy of the folder back, to restore a backup that has the VM. The agent deleted the copy within a second.

**Cause.** The report that ends an order did not mark the host's assignments as changed. So the agent kept the order until another of its VMs changed, and obeyed it again.

**Fix.** The host is reassigned when an order ends. Orders exist only once the state is revised, so a log of 0.3.0 replays as before. A host that loses the controllers before it hears this still holds the order, so the agent also remembers which orders it has carried out, and sets aside a disk that comes back.
A model tester of guests' disks restarted the agent meanwhile, which forgot them. They are now in `qemu/obeyed.json` until the log drops them.

**Test.** `TestAnOrderToDeleteADiskLastsUntilItIsCarriedOut` in `state`, `TestADiskThatIsPutBackIsNotDeletedAgain` and `TestADiskThatIsPutBackIsNotDeletedByTheNextAgent` in `agent`, and `TestObeyedOrdersOutlastTheAgent` in `qemu`.

**Cost.** A host pulls its VMs once more after it deletes disks, and syncs one small file. A disk that a late mount brings just after its order was answered is kept, not deleted.
