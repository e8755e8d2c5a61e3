# Rules that ended together stalled all controllers

Found by a model tester of sizes, with the case `expiry-stalls-controllers`.

**How it showed.** In 50 groups with 15 timed sets each, 9,900 rules ended at once. Every controller stood still for 7 to 9 s, and a neighbour's revocation got 503. A change of 4,000 removals did the same.

**Cause.** The removal of each rule went through all its group's deadlines. Lists of deadlines and descriptions were inserted one by one. And an edit was charged as one, though it copied and compared a group of 6,000 deadlines.

**Fix.** An expiry and a list each take one pass over the group, and a removal deletes only its own deadlines. An edit is charged for the size of its group. A change that has made a group of over 4,000 rules can add or remove no single rule of it.
In the case, the neighbour's slowest revocation now takes 20 ms.

**Cost.** Edits of large groups use up more of their tenant's share.

**Test.** `TestNoCommandDoesFarMoreWorkThanItIsCharged`.
