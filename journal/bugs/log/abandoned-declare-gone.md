# An abandoned `declare-gone` removes a healthy voter later

A lead under Data, from a model tester.

**How it showed.** If a voter came back after only some were told that it was gone, the first of those to lead would remove it.

**Cause.** The declaration stayed in `controller.json` for ever.

**Fix.** A replica that hears from such a voter, while it is still a member, withdraws the declaration.

**Tests.** `TestAVoterThatReturnsIsNoLongerGone`.

**Cost.** A voter that is to be gone must stay off until it has been removed.
