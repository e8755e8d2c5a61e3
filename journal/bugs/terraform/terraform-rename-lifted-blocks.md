# A renamed resource lifted blocks that the configuration still had

Found by reading the provider while its checks of quotas were mended.

**How it showed.** A `palisade_blocks` got another name, with no `moved` block. The old set was lifted, and the new one was refused for the quota. Even an apply that succeeded could lift the blocks for a moment.

**Cause.** Terraform sees two unrelated resources, and applies them in no order.

**What was tried, and undone.** A plan was refused if it destroyed a set that alone had some block, and gave that block or an unknown list to another. A model tester got past that in four ways: with a wider network, with an alias of the provider, and by splitting a tainted or a replaced set. It also refused what 0.4.0 applies. Beside a list that uses `timestamp()`, no set could be removed, even by `tofu destroy`, and nor could the first element of a `count`.

**Why the destroy cannot keep the blocks.** It may be planned before the other resource's create, and applied from a saved plan in which that create is never reached. The provider then gets exactly the calls of a plain removal, which must lift the blocks and return when that is enforced.

**Outcome.** This is open. A review found that the argument rules out a fix in the destroy, but not a narrower check of the plan. The plan shows the lift as a step of its own, and each resource is promised only as one change. The manual says how to rename a resource and how to move a block. [A replacement](terraform-blocks-checked-alone.md) of one resource still lifts nothing that both of its lists have.

**Test.** `TestKnownRenamedBlocksAreLiftedAndThenRefused` and `TestBlocksCanBeRemovedBesideAListThatNoPlanKnows`. `TestTwoResourcesCannotHaveOneSetOfBlocks` renames a resource with `moved`.
