# A controller that had just restarted declared a running host off

Found by a model tester of the core, beside [the wiped controller's fault](bug-wiped-controller-shows-no-lease.md).

**How it showed.** A host paused for 2.6 s as its controller restarted. That controller listed it as having no lease, and accepted `declare-off` for it, though that needs 3 s of silence.

**Cause.** It listened for one renewal's time before it answered, and then took "never heard" for a long silence. A join that it had only replayed counted as a session with no lease.

**Fix.** `declare-off` waits until the controller has listened for the whole 3 s. A session that it has not heard from is `quiet`.

**Tests.** `TestAControllerThatHasBarelyListenedDeclaresNoHostOff` and `TestAHostWhoseJoinWasOnlyReplayedIsNotSaidToHaveNoLease`.

**Cost.** For 3.4 s after its start or a cut, a controller holds `declare-off` or answers 503, which clients retry.
