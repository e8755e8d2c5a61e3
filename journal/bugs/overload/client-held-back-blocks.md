# The client held blocks back with the grants

Found by a model tester of the Go client. Release 0.4.0 has it too.

**How it showed.** While a program's grants got 429s, its client failed `AddBlocks` unsent. Another client's blocks went through.

**Cause.** The client's list of edits that revoke lacked blocks, suspensions and moves, which the controller counts.

**Fix.** It has them now. They also go first after an outage.

**Test.** `TestAHoldKeepsBackOnlyTheLikeOfWhatWasRefused`.
