# A write failed over, and then gave up on the working controller's 428

**Found by** a model tester of the clients. 0.3.0 does not have it.

**How it showed.** With a quorum, and a hung controller first in the list, `palisade apply` failed after 5 s with `outdated`, and the change was not made.

**Cause.** A new client's first write has no date, and is told one by a 428. If silent controllers had used up `RetryFor` by then, the client did not send the dated attempt.

**Fix.** The attempt after a call's first 428 is made even if the time is up. A second 428 earns no such attempt, so the call stays bounded.

**Test.** `TestAWriteThatLearnsItsDateLateIsSentOnceMore` in `client`.

**Cost.** One more attempt after `RetryFor`.
