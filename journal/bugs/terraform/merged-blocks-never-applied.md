# Sets of blocks that fitted the quota could not be merged

Found by a tester of the latest fixes, with the case `tf-merged-blocks-never-apply`.

**How it showed.** Two `palisade_blocks` of 35 became one of 70, under a quota of 100. Every apply failed.

**Cause.** With [the fix for renames](terraform-rename-lifted-blocks.md), each giver added all 70 blocks while the other still held its 35.

**Fix.** A giver hands over only the blocks that overlap those it lifts.

**Cost.** If a renamed resource's longer list is refused, the old blocks now wait in the interim set, where they used to stay with the old resource. A change of the list then leaves them there (`terraform-leaves-next-blocks`).

**Test.** `TestSetsMergeAtAFullQuota`. `TestRenamedBlocksStayIfTheirNewListIsRefused` now expects the block in force, and taken over by the next apply.
