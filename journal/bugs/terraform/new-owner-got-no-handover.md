# A resource that changed its owner was handed no blocks

Found by a model tester of the clients, by reading. The test then showed it.

**How it showed.** One plan destroyed an operator's block, and changed `by` to `operator` in a resource that had the same block as the tenant's. If that update failed, the tenant could lift the block.

**Cause.** A block that the resource listed already counted as no gain, whatever its owner.

**Fix.** With a new owner, all of its blocks are gains.

**Test.** `TestAnOperatorsBlockPassesToAResourceThatChangesItsOwner`.
