# Blocks were lifted for a replacement that was checked only in part

Found by a tester who tried to break the provider's fixes for 0.5.0. Release 0.4.0 has it too.

**How it showed.** With a quota of 5, two sets of 2 were replaced by two of 3, or one by a list of 6 that was known only in the apply. The apply failed with a set lifted.

**Cause.** The destroy took an unknown list for an empty one, and each resource was checked alone.

**Fix.** A destroy that comes first refuses a successor that the plan did not wholly know. A run notes each replacement until its create, and both the plan and the destroy check all of those together. Letting the destroy make the new set was rejected by argument: an apply that then ended would leave a set that no state has.

No plan sees that a tainted set is replaced. So one that depends on another stays lifted if that one's destroy is refused, since Terraform then skips its create. Nor is what new or updated sets take counted.

**Cost.** A run's creates of blocks are committed in turns, and each replacement makes a dry run of all that are unfinished.

**Test.** `TestBlocksAreNotLiftedForAListThatIsKnownLate` and `TestBlocksAreNotLiftedForReplacementsThatFitOnlyOneByOne`. `TestKnownTaintedBlocksAreLiftedThoughWhatTheyDependOnIsRefused` shows what is left.
