# A block that its giver only shortened was not handed over

Found by a model tester of the clients, as `tf-shortened-giver-not-handed-over`. Release 0.4.0 hands nothing over.

**How it showed.** One plan gave a permanent block to a second `palisade_blocks`, and left the first a timed copy. The second was never applied, and packets passed once the copy had ended.

**Cause.** An update looked for [heirs](terraform-rename-lifted-blocks.md) only of the blocks that it lifted. It is the mirror of [an earlier bug](timed-copy-hid-heir.md).

**Fix.** It also looks for those of the blocks that it shortens.

**Cost.** At a full quota such an update is refused, since both copies count.

**Test.** `TestABlockPassesFromAResourceThatKeepsItOnlyForATime`.
