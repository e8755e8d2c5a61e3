# A replaced VM was left behind for a VM that was not its successor

Found by a model tester of the change that [retires deposed VMs](terraform-stopped-successor.md). No release had it.

**How it showed.** Under `create_before_destroy`, an apply succeeded and left the old VM as `retired-ID`, though its successor ran. The manual said that every run names it, but OpenTofu starts no provider for an empty state and configuration.

**Cause.** Any newer VM that had never run counted as a possible successor. And each alias of the provider had its own list of retired VMs, so one that ended a doubt deleted nothing.

**Fix.** If the run's own plan refreshed the VM and planned no outright destroy of it, this apply has deposed it, and only a VM that this apply made can be its successor. The list of retired VMs is in the run's folder, for all aliases whose tokens see the same VMs.

**Still open.** The apply of a saved plan cannot tell who deposed the VM. A mark in the private state would tell it, but would be stale under `-refresh=false`, and a disk would then be lost. Nor can an apply tell which of its own stopped VMs is the successor. Both keep the disk.

**Test.** `TestATaintedVMGoesBesideAVMThatItsApplyDidNotMake` and `TestAnAliasDeletesTheOldVMOnceItHasEndedTheDoubt`. `TestAVMThatAnEarlierApplyDeposedKeepsItsDiskUnlessItsSuccessorHasRun` bounds the fix.
