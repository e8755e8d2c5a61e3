# An interrupted change of owner left blocks that no state had

Found by a model tester of the clients, as `tf-owner-change-strands-blocks`. By reading, release 0.4.0 has it too.

**How it showed.** An apply that changed `by` to `operator` was interrupted while it waited for a host. The refresh then showed no blocks, and `tofu destroy` succeeded and left them all in force.

**Cause.** A failed update keeps the old state, and leaves it to the next read to find what was committed. That read looked only at the old owner's set.

**Fix.** An update that may have been committed notes the new owner and its lines in the private state. The next read follows it if the old set has none of the state's blocks, and the new one has some of those lines.

**The first fix** noted the owner after any error, and followed it if the old set was empty. A model tester broke it both ways. After a refused update, the resource adopted and lifted the other owner's blocks (`tf-refused-owner-change-adopts-blocks`). One block that was added to the old set by hand hid the move (`tf-hand-block-hides-moved-set`).

**Rejected.** To look at the other owner's set whenever the resource's is empty. An imported `own` would then take over the operator's blocks, and its destroy would lift them.

**Left.** If the state is lost too, as when Terraform is killed, only an apply with the new `by` finds the blocks.

**Tests.** `TestBlocksThatAnInterruptedUpdateGaveAnotherOwnerAreFound`, `TestARefusedChangeOfOwnerAdoptsNoBlocks` and `TestABlockMadeByHandHidesNoChangeOfOwner`.
