# Blocks were lifted for a replacement that was checked only in part

Found by a tester who tried to break the provider's fixes for 0.5.0. Release 0.4.0 has it too.

**How it showed.** With a quota of 5, two sets of 2 were replaced by two of 3, or one by a list of 6 that was known only in the apply. The apply failed with a set lifted.

**Cause.** The destroy took an unknown list for an empty one, and each resource was checked alone.

**Fix.** A destroy that comes first refuses a successor that the plan did not wholly know, and the plan checks its replacements together.

At first the destroy also made a dry run of all unfinished replacements, and then lifted its set. That set stayed lifted whenever Terraform skipped its create, as it does if anything that it depends on fails. Now the destroy swaps the old blocks for the new in one change, so a refusal lifts nothing. The new ones wait in a set that is named by a digest of the list, which lets a later run take them over too. The dry runs of the apply, and the lock around its creates, are gone.

A model tester then found two sets that could no longer be replaced: one with a description that was known late, and one of 10,000 blocks whose descriptions, sent twice, passed the 4 MiB of a request. The swap now leaves descriptions to the create (`TestTaintedBlocksAreReplacedThoughADescriptionIsKnownLate`, `TestASwapOfBlocksCarriesNoDescriptions`).

**Cost.** One more read for each create and update. If an apply fails between the two steps and the list is then changed, the waiting set blocks until it is lifted by hand. That apply gives the command.

**Test.** `TestBlocksAreNotLiftedForAListThatIsKnownLate`, `TestBlocksAreNotLiftedForReplacementsThatFitOnlyOneByOne`, `TestTaintedBlocksStayThoughWhatTheyDependOnIsRefused` and `TestBlocksThatWereHandedOverUnsavedAreTakenBack`.
