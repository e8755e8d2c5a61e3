# A group's token could not apply its own export

Found by a model tester of the tools of 0.4.0.

**How it showed.** Once the tenant had a block, an exported file with one more rule was refused as `forbidden`.

**Cause.** Every plan with any edit also set the blocks, in case they changed before its commit. Such a token may not edit blocks.

**Fix.** For that token, blocks that match make no edit. The change is instead conditional on the policy's whole version, which covers blocks, and is planned again if that has moved.

**Not chosen.** Only dropping the edit. A block that was lifted meanwhile would stay lifted, after an apply that lists it.

**Cost.** Changes of memberships can overtake such an apply, which tries again for a second.

**Test.** `TestAGroupsTokenAppliesItsExportBesideBlocks`.
