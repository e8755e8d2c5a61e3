# A shutdown that was called off ended as a crash after a live move

Found by a model tester of moves.

**How it showed.** A cold move was called off, and the guest was moved live while it was still shutting down. It then stayed off, as `crashed`.

**Cause.** The target was told of a press that had been ignored, but not of one whose minute had yet to pass.

**Fix.** The source gives a request that is still in hand as one that has just been ignored.

**Test.** `TestATargetLearnsOfAPressThatItsGuestMayYetObey` in `qemu`.
