# Terraform lifted blocks for a list that was over the quota

Found by a model tester of the tools of 0.4.0, with real packets.

**How it showed.** The plan accepted four blocks under a quota of three. The replacement destroyed the old set, its create was refused, and no block was left.

**Cause.** The plan dropped the dry run's `quota_exceeded`, since another part of the apply might make room.

**Fix.** A plan refuses a list that alone is over the quota, and a replacement that does not fit beside the other sets. Terraform plans a tainted resource as a new one, so the destroy of a replacement also makes a dry run of its successor, and lifts nothing if that fails.

A resource that is renamed with no `moved` block has [a check of its own](terraform-rename-lifted-blocks.md).

**Cost.** One more dry run in a replacement.

**Test.** `TestBlocksAreNotLiftedForAReplacementThatIsOverTheQuota`.
