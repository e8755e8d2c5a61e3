# The causes of the simulation's rare failures

Five of the 50,000 seeds from 40,000,000 failed at 8a857778. Four were kept in tests, and three of those still failed at 44e5fadb. We replayed them there, and logged every request, answer and pull.
The fourth, 40019298, no longer failed, and was traced at 8a857778. The checker is unchanged.

## 40018555: a host shed a tenant whose changes it had in hand

Its pulls took a second each, and brought one stride. Dozens of updates held all the rest, but a lagging tenant took its strides only from pulls, so that queued updates could not silence the host.
It now takes a stride from an update too, once it has rested for as long as the last one took, and at least 100 ms.
`TestAHostWithSlowPullsCatchesUpFromTheUpdatesThatItGets` shows it.

## 40027231: a host was served late after an outage

A host spaces its retries by its last round trip. That had been slow, long before, so it waited 400 ms between tries, and two went unanswered.
A round trip now counts only for a lease's time. `TestSlowAnswersBeforeAnOutageDelayNoHostAfterIt` shows it.

## 40021391: a grant waited a second too long

A host was isolated during an outage, and its lease was counted as lost 8.2 s after the election. By those times, a copy of one of its old requests reached the new leader after 3 s, which had no earlier request to compare it with, and took it for a renewal.
A leader that first hears a session over 1.5 s into its term now neither notes nor answers that request, and waits for a newer one. That costs such a host one retry. Two different strays in a row would still add to a wait.

To date requests by the time of day was rejected on paper: a step of that clock, or a queue at a starved controller, would then refuse every host's renewal.
`TestARequestFromBeforeAnElectionAddsToNoWait` shows the bug. `TestADoubtedRequestIsWorthNoLease` and its mutant keep the new rule safe.

## 40019298: a change took 484 ms with no fault, which is open

It needed three rounds of acknowledgements, since a later revocation came before its floor. Those took 138, 81 and 190 ms. In the first and the last, an update that counted as large never arrived.
Such an update is repeated only after a probe has been answered, and the first probe had no effect, presumably as its answer was lost too.
That is [the cost of each loss](../link/late-with-no-fault.md), several times over. Nothing was changed for it: to repeat large updates unasked is what [darkened slow hosts](../overload/feed-darkened-slow-host.md).
