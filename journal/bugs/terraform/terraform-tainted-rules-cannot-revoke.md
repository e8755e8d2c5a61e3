# Tainted rules with `create_before_destroy` could not revoke

*Superseded by [Rule sets](../../decisions/rule-sets.md).*

A form of [bug 63](../../bug-numbers.md), found by a model tester of the connectors. Fixed for a create that was answered.

**How it showed.** A create of `palisade_rules` was interrupted after its commit, and the user corrected a rule. Every apply then failed with "has rules that this resource does not list", and the wrong grant stayed until `tofu untaint`.

**Cause.** The replacement's create comes first, and Terraform tells it nothing of the resource that it replaces. So it took that one's rules for another's.

**Fix.** A create that fails after its commit says so in the group's mark, within the 5 s that an interrupt leaves it. A create may drop the rules under such a mark, while they match the digest in it. Without that digest, a model tester of the clients had it drop rules that were written later.
Another showed that the digest changed with a peer's name, and took in rules that were added during the wait. It now has peers' ids, and a group with another's rule gets no mark. If the resource is untainted, its next apply writes a plain mark.

**Tests.** `TestTheReplacementOfAFailedCreateRevokesItsRules`, `TestUntaintedRulesAreGuardedAgain`, `TestAFailedCreateExposesNoRuleThatIsWrittenLater`, `TestAFailedCreateExposesNoRuleThatIsWrittenWhileItWaits`, `TestAFailedCreatesMarkOutlastsAPeersName`.

**Cost.** A failed create makes a second change, of the mark alone. Until the next apply, a new `palisade_rules` of any workspace can replace that group's rules with no import.

**Still open.** The mark is not written if the create got no answer, the cluster is out of reach, or the user asks for the replacement with `taint` or `-replace`. An apply that drops a rule then fails as before. One apply without `create_before_destroy` ends it.
`TestKnownTheReplacementOfUnansweredRulesCannotDropOne` shows it. In the apply of a saved plan, that create has the same inputs as a stranger's, so only the cluster could tell them apart.

Nor is it written if a peer is renamed during the wait, since the rule then looks like another's: `TestKnownAPeersRenameInTheWaitLeavesAFailedCreateUnmarked`.

**Rejected.** To mark every create as unfinished until its wait is over. That doubles each create, and lets a second workspace overwrite one that is only waiting.
To write the mark in a refresh: a plan would alter groups, and may have a read-only token.
