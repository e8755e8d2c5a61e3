# Changing `by` lifted the other owner's blocks

Found by a model tester of the tools of 0.4.0, with real packets.

**How it showed.** An operator imported a tenant's set `own`, and set `by = "operator"`. The apply lifted the default block of mail.

**Cause.** The set kept its name, so the update replaced the operator's set `own`.

**Fix.** An update [only adds to the new owner's set](terraform-lifted-unplanned-blocks.md). That alone would have left the next plan proposing to lift the others, so the plan also refuses to move into a set that has blocks which the resource does not list.

**Not chosen.** Drawing a new id in the update. If its answer were lost, no state would know the set.

**Cost.** Such a move takes a second resource, as the refusal says.

**Test.** `TestAnotherOwnerLiftsNoneOfThatOwnersBlocks`.
