# A saved plan granted to the next holder of a name

Found by a tester who tried to break the provider's fixes for 0.5.0. Release 0.4.0 has it too.

**How it showed.** A saved plan put a VM in `web`, and admitted `web` to `db`. Another group then got that name, and the apply gave it both.

**Cause.** Names were compared only with the earlier state, which lacks one that is new to the resource.

**Fix.** The plan puts each such group's id in `group_ids`, `peer_ids` or the `id` of the rules, so Terraform refuses an apply that finds another. Private state cannot carry the ids, since an apply plans again without it.

**Names that are known late break no promise.** If one line of the rules is known only in the apply, Terraform gives the provider none of them, and shows the user `(known after apply)` for them all. So the user approves no group, and the names mean what they do at the apply, as in a command. Those that the state has are still compared, so an update passes no present grant on. Nor could the plan pin every name: the apply's second plan is not given the first, and would have to repeat its values even for the groups that the same apply replaces.

**Cost.** One request for each new name in a plan. The refusal is Terraform's "inconsistent final plan", which blames the provider.

**Test.** `TestASavedPlanFollowsNoNameThatIsNewToAResource`. `TestRulesThatAreKnownLateFollowNoNameThatTheStateHas` checks what a plan of late rules shows, and what its apply refuses.
