# An interrupted change of owner left blocks that no state had

Found by a model tester of the clients, as `tf-owner-change-strands-blocks`. By reading, release 0.4.0 has it too.

**How it showed.** An apply that changed `by` to `operator` was interrupted while it waited for a host. The refresh then showed no blocks, and `tofu destroy` succeeded and left them all in force.

**Cause.** A failed update keeps the old state, and leaves it to the next read to find what was committed. That read looked only at the old owner's set.

**Fix.** Such an update notes the new owner in the private state. If the old owner's set is empty, the next read looks at the new one's.

**Rejected.** To look at the other owner's set whenever the resource's is empty. An imported `own` would then take over the operator's blocks, and its destroy would lift them.

**Left.** If the state is lost too, as when Terraform is killed, only an apply with the new `by` finds the blocks.

**Test.** `TestBlocksThatAnInterruptedUpdateGaveAnotherOwnerAreFound`.
