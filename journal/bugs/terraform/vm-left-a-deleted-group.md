# A VM's update failed as a policy deleted the group that it was leaving

Found by `TestAnApplyDoesAllThatItsPlanShowedAndNoMore`, once it drew policies.

**How it showed.** One apply removed a group from a policy, and a VM from that group. It failed with "Cannot update palisade_vm", and none of the VM's other changes were made.

**Cause.** The policy's change came between the VM's read of the group and its write, which then named a group that was gone.

**Fix.** After such a refusal the update works its memberships out again, and starts over if they have become fewer.

**Test.** `TestAVMIsUpdatedThoughAGroupThatItLeavesGoesMeanwhile`.

**Cost.** None.
