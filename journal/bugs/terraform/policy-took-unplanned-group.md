# A policy took over a group and a list that were made after its plan

Found by a test of the provider of 0.6.0 on the real programs.

**How it showed.** A saved plan added the group `admin` with SSH open. Somebody else then made a group of that name for a VM of their own. The apply opened SSH to that VM, and a later one deleted the group.

**Cause.** Nothing in a plan recorded that a name was free, and the apply discarded the names that it found taken.

**Fix.** The plan puts what it takes over in `taken_over`, with each group's id and each list's etag. Terraform refuses an apply whose second plan differs, and the update refuses whatever has appeared since that. A plan that takes nothing keeps the former value, so that a second plan which finds no change at all agrees with it.

**Test.** `TestAPolicyTakesOverOnlyWhatItsPlanShowed`, and `TestAnApplyDoesAllThatItsPlanShowedAndNoMore`.

**Cost.** One more attribute in the state. A takeover needs the group's name to be known in the plan.
