# A renamed resource lifted blocks that the configuration still had

Found by reading the provider while its checks of quotas were mended.

**How it showed.** A `palisade_blocks` got another name, with no `moved` block. The old set was lifted, and the new one was refused for the quota. Even an apply that succeeded could lift the blocks for a moment.

**Cause.** Terraform sees two unrelated resources, and applies them in no order.

**What was tried, and undone.** A plan was refused if it destroyed a set that alone had some block, and gave that block or an unknown list to another. A model tester got past that in four ways: with a wider network, with an alias of the provider, and by splitting a tainted or a replaced set. It also refused what 0.4.0 applies. Beside a list that uses `timestamp()`, no set could be removed, even by `tofu destroy`, and nor could the first element of a `count`.

**A wrong guess.** It was thought that a destroy cannot know of the other resource, which may be planned later, in another run. But the destroy's private state can name the plan, and so a folder that is filled afterwards.

**Fix.** A plan notes the blocks that it gives to each resource. A step that lifts a block which overlaps one of those also puts that resource's overlapping blocks into its interim set, in the same change, as [a replacement](terraform-blocks-checked-alone.md) does. A lock keeps it from doing so once that resource is applied. The notes belong to one plan and not to the run, since `tofu destroy` first plans creates that never come. An update now takes over only what the interim set holds, where it used to add its whole list.

**Rejected.** A check of the quota in the plan, which would leave the gap and every other failure. Handing over all of the other's new blocks, which [kept sets from merging](merged-blocks-never-applied.md).

**Cost.** One provider's writes of blocks are committed in turn. At a full quota, a step can be refused for blocks that a later step would have made room for. If the other resource is never applied, its interim set stays (`terraform-leaves-next-blocks`). No later run can lift that unasked, since it cannot tell it from another workspace's replacement that is under way.

**Still open.** The notes do not reach a step across aliases, on another machine, or in a saved plan's update or destroy of a deposed object. A list that is known late has none.

**An attempt for a late list, undone.** A plan counted its creates, and noted whether any list was unknown. If so, a destroy that came before the last create parked its blocks in a set named after the plan, and that create emptied it. With OpenTofu on a real cluster, the known test's block then stayed, and an apply that succeeded left nothing. Two other runs were worse than the bug:

- After an apply that failed, a second apply and a destroy both succeeded, and the parked block stayed. No later run knows that set's name, and the giver has left the state.
- With a full quota and two new resources, the parked blocks kept the first create out. Both applies failed, and none of the new blocks was made. Without parking the destroy frees that room.

The giver could instead fail until its possible heirs are made. That refuses applies that 0.4.0 passes, as the first attempt did.

**Test.** `TestRenamedBlocksStayIfTheirNewListIsRefused` and `TestABlockThatPassesToAnotherResourceIsNeverLifted`. `TestADestroyHandsNoBlocksOver`, `TestNoBlocksAreHandedToAResourceThatHasThemAlready` and `TestBlocksCanBeRemovedBesideAListThatNoPlanKnows` bound the fix.
