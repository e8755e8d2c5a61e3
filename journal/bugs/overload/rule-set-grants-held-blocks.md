# Refused grants by rule sets held back a client's blocks

Found by a tester of the latest fixes, with the case `rule-set-grants-hold-blocks`.

**How it showed.** While a Go client's `put_rule_set` grants were refused, it failed its blocks with their 429, unsent.

**Cause.** The client counted every write that may revoke as a revocation. The server goes by what the write does.

**Fix.** Writes that can only revoke have a hold of their own.

**Cost.** The client still cannot tell a list that grants from one that revokes, so replacements of lists share one hold.

**Test.** `TestAHoldKeepsBackOnlyTheLikeOfWhatWasRefused`.
