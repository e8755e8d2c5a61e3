# A controller that had just restarted declared a running host off

Found by a model tester of the core, beside [the wiped controller's fault](../status/wiped-controller-shows-no-lease.md).

**How it showed.** A host paused for 2.6 s as its controller restarted. That controller listed it as having no lease, and accepted `declare-off` for it, though that needs 3 s of silence.

**Cause.** It listened for one renewal's time before it answered, and then took "never heard" for a long silence. A join that it had only replayed counted as a session with no lease.

**Fix.** `declare-off` waits until the controller has listened for the whole 3 s. A session that it has not heard from is `quiet`.

**Tests.** `TestAControllerThatHasBarelyListenedDeclaresNoHostOff` and `TestAHostWhoseJoinWasOnlyReplayedIsNotSaidToHaveNoLease`.

**Cost.** For 3.4 s after its start or a cut, a controller holds `declare-off` or answers 503, which clients retry.

## A lone controller that had stood still

A model tester of that fix stopped the only controller for 4 s, with the request waiting in its socket. It declared a healthy host off in 4 tries of 8.
A replica learnt of its own absence from its peers' silence, and a leader was exempt, since a lone one has no peers. Now its loop of steps, which runs every 25 ms, shows a gap of over a second too.

**Test.** `TestALoneLeaderThatStoodStillListensAgain`. **Cost.** After such a stall a lone controller also holds `status` and lists of hosts for 1.4 s.
