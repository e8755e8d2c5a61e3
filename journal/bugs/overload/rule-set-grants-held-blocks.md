# Refused grants by rule sets held back a client's blocks

Found by a tester of the latest fixes, with the case `rule-set-grants-hold-blocks`.

**How it showed.** While a Go client's `put_rule_set` grants were refused, it failed its blocks with their 429, unsent.

**Cause.** The client counted every write that may revoke as a revocation. The server goes by what the write does.

**Fix.** Writes that can only revoke have a hold of their own. Replacements of lists then still shared one, so a refused list that granted held back one that only revoked, for up to 500 ms. A review of the first fix found that. The client cannot tell those apart, and now always sends them. So it does with a set's deletion, which the controller counts as no revocation if other sets hold its rules.

That second fault showed against a stand-in for the controller. A real one under a flood of 4,000 callers refused over half of the shorter lists itself, and the client held back none of 20.

**Cost.** A flood of replacements of lists is refused by the controller, which costs it a quarter of what serving them would.

**Test.** `TestAHoldKeepsBackOnlyTheLikeOfWhatWasRefused`.
