# A replaced VM was left behind for a VM that was not its successor

Found by a model tester of the change that [retires deposed VMs](terraform-stopped-successor.md). No release had it.

**How it showed.** Under `create_before_destroy`, an apply succeeded and left the old VM as `retired-ID`, though its successor ran. The manual said that every run names it, but OpenTofu starts no provider for an empty state and configuration.

**Cause.** Any newer VM that had never run counted as a possible successor. And each alias of the provider had its own list of retired VMs, so one that ended a doubt deleted nothing.

**Fix.** If the run's own plan refreshed the VM and planned no outright destroy of it, this apply has deposed it, and only a VM that this apply made can be its successor. The list of retired VMs is in the run's folder, for all aliases whose tokens see the same VMs.

**Still open.** The apply of a saved plan cannot tell who deposed the VM. A mark in the private state would tell it, but would be stale under `-refresh=false`, and a disk would then be lost. Nor can an apply tell which of its own stopped VMs is the successor. Both keep the disk.

**An attempt for saved plans, undone.** Each refresh put its plan's id in the VM's private state, and the plan of a change noted under that id which VMs existed. None of those can be the successor, so a stale mark only keeps a disk. With OpenTofu, the known test's old VM then went. But a tainted VM still stayed, since its plan is not told the old id. And every apply that changed nothing wrote a new state: its serial went from 2 to 4 in three applies, where it had stayed at 2. Every workspace with a VM would pay that, and an idle apply would make any saved plan stale. A mark that never changes would not, but a plan with `-lock=false` during the apply could then note the successor as older, and a disk would be lost.

**Why the rest has no fix.** Take an apply that makes one VM that runs and one that is stopped, and replaces a tainted VM by one of them. The provider gets the same two creates and the same destroy, whichever is the successor. To delete the old VM loses the only disk in one case, and to keep it leaves it in the other.

**Test.** `TestATaintedVMGoesBesideAVMThatItsApplyDidNotMake` and `TestAnAliasDeletesTheOldVMOnceItHasEndedTheDoubt`. `TestAVMThatAnEarlierApplyDeposedKeepsItsDiskUnlessItsSuccessorHasRun` bounds the fix.
