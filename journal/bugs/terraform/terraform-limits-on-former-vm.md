# Limits stayed with a name's former VM

Found by a tester who tried to break the provider's fixes for 0.5.0. Release 0.4.0 has it too.

**How it showed.** After `db` was renamed by hand, and another VM got that name, the plan said "No changes". A new limit then went to the former VM.

**Cause.** A refresh went by the id, and never compared `vm` with the name.

**Fix.** A refresh puts the id in `vm` if the name no longer fits, so the plan shows the move. An update that finds the VM renamed since its plan is refused.

**Cost.** A plan for a name that no VM has any longer now shows a change, whose apply fails.

**Test.** `TestLimitsFollowANameThatWasPassedOnByHand`.
