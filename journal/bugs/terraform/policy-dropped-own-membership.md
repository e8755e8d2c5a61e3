# Taking `members` off a group removed VMs that named it themselves

Found by a test of the provider of 0.6.0 on the real programs.

**How it showed.** A step of the manual's migration was reverted. The VM was left in no group, and traffic that both configurations allow was dropped.

**Cause.** The policy emptied a group that ceased to have `members`, and the VM's resource had no change in that plan.

**Fix.** It removes only its mark, and the plan warns that the VMs stay. A VM that does not name the group leaves in the next apply. Until then it could use a rule that neither configuration gives it, so the plan fails if the policy also gains a rule, a member or an entry.

**Test.** `TestAGroupThatLosesItsMembersArgumentKeepsItsVMs`.

**Cost.** To empty a group takes `members = []`.
