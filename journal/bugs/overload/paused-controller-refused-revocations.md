# A controller that had been paused refused revocations

[One scheduler](../../decisions/scheduler.md) has since replaced the admission that this page describes.

Found by a model tester.

**How it showed.** On three cores, one tenant sent a follower 200 revocations a second. The follower was stopped for 5 s. Of the 1,327 that it answered in the next 4 s, 742 got 429.

**Cause.** No revocation is refused in the 10 s after an outage, but the queue knew of one only from a write that timed out. In a pause none need do so: the requests wait in the sockets, and then look like a flood.

**Fix.** The queue notes ten times a second that its process runs. A gap of over a second is an outage, also to a request that comes before the next note.

**Test.** `TestTheRevocationsThatPiledUpInAPauseAreServed`, which also requires that the same burst with no pause is shed.

**Cost.** For 10 s after a pause, as after a start, a real flood of revocations waits and is not shed.

**Still open: a pause of under a second.** Found by a model tester of the core. At 1,000 revocations a second, a follower that was stopped for 0.8 s refused 870. The refusals are true, and a retry is served.
The queue sees only a gap between its notes, and an overloaded controller has short gaps too. Each would switch shedding off for 10 s, just when it is needed, so the limit was left at a second. A grace in proportion to the gap was not tried. `TestKnownAPauseOfUnderASecondCostsRevocationsARefusal` shows it.
