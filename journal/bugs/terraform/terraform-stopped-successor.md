# A disk was deleted for a successor that had never run

Found by a tester who tried to break the provider's fixes for 0.5.0. Release 0.4.0 has it too.

**How it showed.** A replacement with `stopped = true`, and an image that answers 404, ended in "Apply complete". The old disk was gone, and the new VM could not start.

**Cause.** A create that succeeded counted as proof, but a stopped VM fetches nothing.

**Fix.** Such a replacement of a VM with a disk is refused: by the plan, by the destroy if the resource is tainted and renamed, and by the create if `stopped` is known late. Two other ways were rejected by argument. Booting the successor would run a guest that is meant to be off. Keeping the old VM would leave one that no state has, and that holds quota.

That left `create_before_destroy`, if the VM is tainted and renamed, or if `stopped` is known late. Nothing ties the two VMs, and it was thought that such a destroy looks like any other. But OpenTofu 1.11.5 plans it again during the apply (`NodeDestroyDeposedResourceInstanceObject.Execute`), and no other destroy. So it is refused while any newer VM is off and has never run, which the API now says. A note of the run's own creates would have been narrower, but a second apply would then have deleted the disk.

**Cost.** Such a VM takes two applies, even if its old disk was never used. An unrelated VM that has never run holds up the destroy too, if the plan was saved or the old VM was tainted. Such a destroy lists the tenant's VMs.

**Test.** `TestNoDiskIsDeletedForASuccessorThatIsNotToRun` and `TestADeposedVMStaysUntilItsSuccessorHasRun`, in which a proxy shows the old VM with an image. `TestAVMThatHasNeverRunHoldsUpNoUnrelatedDestroy` bounds the refusal.
