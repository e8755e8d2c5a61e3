# Small sets of blocks stalled all controllers

Found by a model tester of sizes, with the case `small-block-sets-stall-controllers`.

**How it showed.** Beside a list of 9,000 blocks, 100 changes that each replaced eight sets of one block stopped the controllers for 2 to 4 s.

**Cause.** To find what a replacement lifts, the applier went through all the tenant's blocks. The scheduler charged only for those listed or lifted.

**Fix.** Blocks are indexed by their set, so the work is what was charged. To charge for the walk instead would have left a tenant with a long list unable to use small sets.

**Cost.** One more entry of an index for each block.

**Test.** `TestNoCommandDoesFarMoreWorkThanItIsCharged/set-blocks-small`.
