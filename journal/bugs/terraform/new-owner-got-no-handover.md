# A resource that changed its owner was handed no blocks

Found by a model tester of the clients, by reading. The test then showed it.

**How it showed.** One plan destroyed an operator's block, and changed `by` to `operator` in a resource that had the same block as the tenant's. If that update failed, the tenant could lift the block.

**Cause.** A block that the resource listed already counted as no gain, whatever its owner.

**Fix.** With a new owner, all of its blocks are gains.

**What the fix caused.** Such a resource is now handed copies of blocks that it holds already. A model tester found two results, and both are open:

- Two resources that share a block both change their owner, and the second is refused. If `by` is then put back, its copy stays in a `terraform-next-…` set of the other owner, where no later run looks (`terraform-strands-copy-at-new-owner`, found as `tf-refused-owner-change-strands-copy`).
- The copies count against the tenant's quota, so an ordered apply whose every step fits can be refused each time (`terraform-owner-change-never-fits`, found as `tf-owner-change-never-fits`).

The fix stays, since the old bug let a tenant lift an operator's block, and these two lift nothing.

**Not tried.** Both cases go from the operator to the tenant, where the block that is held is the stronger. To count gains only in the other direction should end them, though a failed change in that direction could still leave a copy.

**Tests.** `TestAnOperatorsBlockPassesToAResourceThatChangesItsOwner`, `TestKnownARefusedChangeOfOwnerLeavesACopyOfASharedBlock` and `TestKnownAChangeOfOwnerThatFitsTheQuotaIsRefused`.
