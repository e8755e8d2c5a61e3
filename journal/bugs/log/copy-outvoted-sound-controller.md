# A copy of an altered state outvoted the sound controller

Caused by [the comparison of records](differing-replica-never-halted.md), and found by a model tester as `returning-voter-halts-sound-controller`. No release had it.

**How it showed.** One voter of three was down, and a bit flipped in the leader. The voter returned and took the leader's snapshot. The two outvoted the sound controller, and the manual's remedy for its halt replaced the last true state.

**Cause.** A copy counted as a second opinion.

**Fix.** Each sample says which snapshot its state was loaded from. A voter that has loaded one counts against a controller only once the two have agreed since. So a controller that differs from its very start may not halt, and `status` then names it.

**Test.** `TestAVoterThatHasLoadedASnapshotOutvotesOnlyThoseThatItHasAgreedWith`.
