# Blocks were handed to a resource that had taken them already

Found by a tester of the latest fixes, with the case `tf-lost-answer-strands-blocks`.

**How it showed.** An update that gained a block was made, but got no answer. The giver then filled its interim set, which outlasted an apply and a destroy.

**Cause.** Only an answered update counted as applied. The next plan saw no change, so nothing emptied the interim set.

**Fix.** The giver fails, and keeps its blocks, if its heir's update is in doubt. Counting that update as applied was rejected, since it may not have been.

**Test.** `TestNoBlockPassesToAResourceWhoseUpdateGotNoAnswer`.
