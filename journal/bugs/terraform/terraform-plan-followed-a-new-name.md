# A saved plan granted to the next holder of a name

Found by a tester who tried to break the provider's fixes for 0.5.0. Release 0.4.0 has it too.

**How it showed.** A saved plan put a VM in `web`, and admitted `web` to `db`. Another group then got that name, and the apply gave it both.

**Cause.** Names were compared only with the earlier state, which lacks one that is new to the resource.

**Fix.** The plan puts each such group's id in `group_ids`, `peer_ids` or the `id` of the rules, so Terraform refuses an apply that finds another. Private state cannot carry the ids, since an apply plans again without it. Rules of which one line is known only in the apply reach the plan as wholly unknown, so their names are not pinned.

**Cost.** One request for each new name in a plan. The refusal is Terraform's "inconsistent final plan", which blames the provider.

**Test.** `TestASavedPlanFollowsNoNameThatIsNewToAResource`. `TestKnownASavedPlanFollowsANameInRulesThatAreKnownLate` shows what is left.
