# An agent's restart in a review lost later VMs' hours, with no mark

Found by a model tester of the fix for VMs that came after the backup.

**How it showed.** After the restart, a running guest that was newer than the backup had no disk hours, and a stopped one had no row. The report named no gap.

**Cause.** An agent gets no assignment in a review, so it knew neither names nor disks. The leader took what it did list for the whole.

**Fix.** The tally goes on with the VMs of the last assignment, which its file has. If that is lost, if a VM that ran cannot be described, or if the agent was away for over 5 s, the host says so, and that time stays `untold`.

At first the tally went on with its stopped VMs however long the agent had been away, and took an empty list for a lost one. A tester showed that this billed VMs which were deleted meanwhile, and left an empty host's time untold.

**Test.** `TestAnAgentWithNoAssignmentGoesOnWithTheLastOnesVMs` and `TestATimeInWhichAHostCouldNotListItsVMsStaysUntold`.
