# A write that took effect got a refusal

[Bug 67](../../bug-numbers.md). Found by model testers of the store, the clients and the libraries.

**How it showed.** A retry of a create or a cordon got 404 or `conflict` once the object was gone. Removing a controller answered `conflict`, or later 404, though it was removed. `rule replace` and `tenant delete` failed when run again under their key.

**Cause.** Answers were built from a second look at the state. A change of members that timed out counted as refused, and the removal raced with the leader's clean-up. The two commands built their request from a fresh read.

**Fix.** A success whose answer cannot be built is `already_applied`, as is a replay whose tenant's name has passed to another. A change of members that times out is in doubt. A removal logs that it has begun, so that its retry knows the missing controller for its own work, and forgetting a record twice succeeds. The commands read nothing first. The client's part is in [the entry on keys](keys-forgotten.md).

**Test.** `TestASuccessIsNotRepeatedAsARefusal`, `TestARemovalThatBrokeOffIsNotCalledRefused`, `TestAReplayIsAboutTheTenantThatHadTheName`, `TestACommandCanRunAgainUnderItsKey` and `TestAChangeOfMembersThatTimesOutIsInDoubt`.

**Cost.** One more command for each removal of a controller. The retry of a token's creation whose secret is lost answers `already_applied`, where it answered `conflict`.
