# An interrupted change of owner left blocks that no state had

Found by a model tester of the clients, as `tf-owner-change-strands-blocks`. By reading, release 0.4.0 has it too.

**How it showed.** An apply that changed `by` to `operator` was interrupted while it waited for a host. The refresh then showed no blocks, and `tofu destroy` succeeded and left them all in force.

**Cause.** A failed update keeps the old state, and leaves it to the next read to find what was committed. That read looked only at the old owner's set.

**Still open** (`terraform-strands-blocks-at-new-owner`). Two fixes were tried, and both are undone. Each could lift blocks that were made by hand, whereas the bug only keeps blocks too long. An apply with the new `by` finds them, unless the set was imported.

**The first fix** noted the new owner in the private state after any error, and followed it if the old set was empty. A model tester broke it both ways. After a refused update, the resource adopted and lifted the other owner's blocks (`tf-refused-owner-change-adopts-blocks`). One block that was added to the old set by hand hid the move (`tf-hand-block-hides-moved-set`).

**The second fix** noted the owner and the lines only if the update may have been committed. A read followed it if the old set had none of the state's blocks, and the new one had some of those lines. Another model tester had the update never arrive, let the old block end, and blocked the same address by hand as the other owner. The resource adopted that whole set, and the next apply lifted it (`tf-lost-owner-change-adopts-blocks`).

**Rejected.** To look at the other owner's set whenever the resource's is empty. An imported `own` would then take over the operator's blocks, and its destroy would lift them.

**Not tried.** Both fixes guessed from the sets' contents. The update's idempotency key tells whether it was committed, and the next run already asks about that key.

**Tests.** `TestKnownAnInterruptedChangeOfOwnerLeavesBlocksThatNoStateHas` shows the bug. `TestARefusedChangeOfOwnerAdoptsNoBlocks` and `TestAnInterruptedChangeOfOwnerAdoptsNoBlocks` check that blocks made by hand stay.
