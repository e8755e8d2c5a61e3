# `status` did not wait for a new controller's copy of usage

A lead of a model tester of backup and restore.

**How it showed.** In a test. A controller that was still copying old sheets reported nothing, so an operator could have gone on to erase the next.

**Cause.** Only a copy that had failed for 90 s was a problem.

**Fix.** So is one that is under way, if it is of more than the last five minutes.

**Test.** `TestACopyThatIsUnderWayIsAProblem` in `usage`.
