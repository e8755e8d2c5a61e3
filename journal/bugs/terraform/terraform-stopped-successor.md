# A disk was deleted for a successor that had never run

Found by a tester who tried to break the provider's fixes for 0.5.0. Release 0.4.0 has it too.

**How it showed.** A replacement with `stopped = true`, and an image that answers 404, ended in "Apply complete". The old disk was gone, and the new VM could not start.

**Cause.** A create that succeeded counted as proof, but a stopped VM fetches nothing.

**Fix.** Such a replacement of a VM with a disk is refused: by the plan, by the destroy if the resource is tainted and renamed, and by the create if `stopped` is known late. Two other ways were rejected by argument. Booting the successor would run a guest that is meant to be off. Keeping the old VM would leave one that no state has, and that holds quota.

That left `create_before_destroy`, if the VM is tainted and renamed, or if `stopped` is known late. Nothing ties the two VMs, and it was thought that such a destroy looks like any other. But OpenTofu 1.11.5 plans it again during the apply (`NodeDestroyDeposedResourceInstanceObject.Execute`), and no other destroy. So that destroy only retires the VM. The same apply deletes it as soon as every newer VM has run or is gone, which it checks after each step on a VM.

**What failed.** At first that destroy was refused while a newer VM was off and had never run. A model tester broke this both ways. After Ctrl-C in a download, a successor that was still starting passed, and the old disk was lost. An unrelated stopped VM failed a saved plan and every later apply, while the old VM ran on in its groups. A refusal cannot afford to doubt every VM, and keeping the disk can.

**Rejected.** A note of the run's own creates, since a second apply would have deleted the disk. Waiting for VMs that are starting, which would need a timer. Keeping the disk alone, since only an operator can give it to another VM.

**Cost.** A successor that is to be stopped takes two applies. If the plan was saved or the old VM was tainted, its destroy takes one more change and lists the tenant's VMs, and an unrelated newer VM that has never run leaves it to be deleted by hand. It holds its quota until then.

**Test.** `TestNoDiskIsDeletedForASuccessorThatIsNotToRun` and `TestADeposedVMKeepsItsDiskUnlessItsSuccessorHasRun`, in which a proxy shows the old VM with an image. `TestASavedReplacementSucceedsBesideAVMThatHasNeverRun`, `TestOneApplyClearsUpAfterFailedSuccessors` and `TestAVMThatHasNeverRunHoldsUpNoUnrelatedDestroy` bound the cost.
