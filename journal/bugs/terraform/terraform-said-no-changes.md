# Terraform left access open and said "No changes"

[Bug 61](../../bug-numbers.md). Found by a model tester of the connectors.

**How it showed.** An interrupted grant stayed in force and in no state. A second run after an interrupted revocation succeeded while revoked packets passed. A rule kept admitting a retired group whose name had passed to a new one.

**Cause.** `palisade_rules` recorded nothing after an error. A refresh reads what is committed, which is ahead of what is enforced. A name that changes hands leaves the text of a reference as it was, so Terraform sees no difference.

**Fix.** Rules that may be committed are in the state. Every refresh, and a delete that finds its object gone, waits until the tenant's changes so far are enforced, which the new `GET …/enforcement` tells even a read-only token. It also waits for a VM that is still stopping.
While planning, the provider notes the names given to new or renamed groups and VMs, and plans an update of whatever uses one.

**Tests.** `TestWhatAnInterruptedApplyMadeIsInTheState`, `TestNoChangesIsSaidOnlyOfWhatIsEnforced`, `TestARefreshWaitsForAVMThatIsStopping`, `TestEnforcementStopsShortOfWhatHostsLack`, `TestAReferenceFollowsANameThatChangesHands`, `TestAReplacedGroupGetsTheRulesThatNameIt`.

**Cost.** One more read for each resource in a refresh. A plan waits behind a hung host, and fails after 2 minutes of a restore's hold. Tainted rules are revoked, and then granted again.
A name written as a literal gives Terraform no order, so it may be followed only by the next apply.
