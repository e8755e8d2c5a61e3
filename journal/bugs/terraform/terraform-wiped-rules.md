# A successful Terraform apply wiped groups' rules

*Superseded by [Rule sets](../../decisions/rule-sets.md).*

[Bug 60](../../bug-numbers.md). Found by a model tester of the connectors.

**How it showed.** After a shifted `count`, a renamed `palisade_rules` or `-replace` with `create_before_destroy`, the apply said complete and groups had no rules.

**Cause.** Terraform may hand a group to a second resource before it destroys or moves the first, which then cleared the group. The two often write the same rules, so neither content nor etag tells them apart.

**Fix.** A group has a `rules_owner`, which is set with its rules. Each resource writes a random mark there, and clears a group only if the mark is still its own, under the group's etag. One whose group has another's mark counts as gone.
A state of 0.3.0 has no mark, and owns its group while that has none.

**Tests.** `TestRulesStayWithTheResourceThatWroteThemLast`, `TestAStateOfRelease030KeepsWorking`, `TestARulesOwnerLastsAndGuardsAnEdit`.

**Cost.** Groups in snapshots gain a field, and the API gains `rules_owner` and `update_group.if_match`. The new provider is refused until the controllers' upgrade is finished.

**Rejected.** A list, in the provider's process, of the groups that this apply wrote. The two halves can fall into two applies, by an interrupt or `-target`.
