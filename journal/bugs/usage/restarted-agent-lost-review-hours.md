# An agent that restarted in a review recorded no hours

Found by a model tester of the fix for [the unbilled review](review-was-not-billed.md).

**How it showed.** Its guests ran throughout, and their time stayed unknown.

**Cause.** An agent looked at its VMs only once it had an assignment, and gets none during a review.

**Fix.** It watches its guests from its start. A VM with no image has no size until it is assigned, so its time still stays unknown.

**Test.** `TestAnAgentWithNoAssignmentWatchesItsGuests` in `agent`.
