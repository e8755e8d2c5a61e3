# `If-Match` was ignored on some routes, and missed some members

[Bug 22](../../bug-numbers.md), and the starved `apply` of [bug 70](../../bug-numbers.md). Found by a model tester of the clients.

**How it showed.** Quarantines and floating addresses were changed under a stale etag. `apply --if-match` opened a port to a VM that had been created in the group since the dry run.

**Cause.** Only creations held the etag against the policy. Other edits held it against their group or VM, and these have none. The policy's version did not move when a member came or went with its VM.

**Fix.** The path decides: with no group or VM in it, the etag is the policy's. That version moves with every membership. An `apply` with no `If-Match` would then be starved by VMs being made, as it already was by member edits, so its plan now rests on a second version, of groups and rules alone.

**Test.** `TestEveryRouteHeedsAStalePolicyETag`, `TestIfMatchSeesMembersThatComeAndGoWithTheirVM` and `TestAPlanOutlastsChangesOfMembersAlone`.

**Cost.** A new field of a tenant, and of a change. Creating or deleting a VM now makes the policy's etag stale. A quarantine of one VM takes the policy's etag, as documented, where it took the VM's.
