# After a killed apply, Terraform revoked nothing

*Superseded by [Rule sets](../../decisions/rule-sets.md).*

Caused by the fix of [bug 60](../../bug-numbers.md), and found by a model tester of that fix.

**How it showed.** An apply was killed while it waited for a host. `destroy` then said "No changes", and every rule stayed. It took an update of a resource with no mark (imported, or of 0.3.0), or a replacement with `create_before_destroy`.
The same followed the restore of a backup that was older than a replacement.

**Cause.** A random mark reached the group before it reached the state, or a restore brought back an earlier one. The resource took it for another's, and counted as gone.

**Fix.** The mark that an update writes follows from the state that it starts with: an import draws one at once, and a state of 0.3.0 uses its group's id.
A create that takes over rules first writes its mark beside the former one, so that both resources own them. It drops the former one only after its wait for hosts.
A mark carries the cluster's version at its write, and a resource yields only to a later one.

**Tests.** `TestRulesAreStillOwnedAfterAnUpdateThatWasNotSaved`, `TestRulesAreStillOwnedAfterAReplacementThatDiedWaiting`, `TestRulesAreStillOwnedWhenARestoreBringsBackAnEarlierMark`.

**Cost.** One more read for each write of rules. A create that takes over rules makes a second change, of the mark alone. A run that has an unmarked resource lists the groups once.

**Still open.** If a replacement's create succeeds and its state is then lost, the old resource counts as gone and the rules are in no state, as with any create whose state is lost.
That cannot be told from a takeover by another workspace: Terraform gives a replacement's create nothing of the resource that it replaces. An apply of the same configuration takes the rules back, and so does an import.
