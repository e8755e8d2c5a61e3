# A disk was deleted for a successor that had never run

Found by a tester who tried to break the provider's fixes for 0.5.0. Release 0.4.0 has it too.

**How it showed.** A replacement with `stopped = true`, and an image that answers 404, ended in "Apply complete". The old disk was gone, and the new VM could not start.

**Cause.** A create that succeeded counted as proof, but a stopped VM fetches nothing.

**Fix.** Such a replacement of a VM with a disk is refused: by the plan, by the destroy if the resource is tainted and renamed, and by the create if `stopped` is known late. Two other ways were rejected by argument. Booting the successor would run a guest that is meant to be off. Keeping the old VM would leave one that no state has, and that holds quota.

**Cost.** Such a VM takes two applies, even if its old disk was never used.

**Test.** `TestNoDiskIsDeletedForASuccessorThatIsNotToRun`, in which a proxy shows the old VM with an image. `TestKnownATaintedVMIsDeletedAfterASuccessorThatIsNotToRun` shows what is left: under `create_before_destroy`, nothing ties a tainted VM to a successor of another name.
