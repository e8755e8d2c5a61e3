# A VM stayed `starting` if an earlier disk could not leave its place

Found by `TestMishapsBreakNoPromises`, in the simulation of disks.

**How it showed.** A store turned read-only while its host had to set a VM's earlier disk aside. The request for that VM waited until the store was mended, and was given no cause. The same held for a disk that could not be deleted after a reset, and for a move to that host.

**Cause.** The reconciler reported a failed action only if it was for the VM's own disk, or if the earlier guest had ignored its button.

**Fix.** Any failure to clear a VM's place fails that VM, and any move that waits for the place. The host goes on trying. The error itself stays in the agent's log, since after a rollback the earlier disk may be another tenant's.

**Cost.** None.

**Test.** That simulation, and `TestAVMFailsIfAnEarlierDiskCannotLeaveItsPlace` in `reconcile`.
