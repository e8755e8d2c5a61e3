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

## 4151248: two old requests added 3 s to a wait, which is open

This is `two-old-requests-delay-loss`, the case that the fix of 40021391 left. It was found at 1dcef46d, and fails alike with e1d01280 undone.
A host was cut off just after the election that ended an outage. Two of its requests from the outage reached the new leader 1.2 and 3.1 s into its term, and the second was the newer.
The leader took that for a renewal, so the lease was counted as lost 8.2 s after the cut. A grant waited 6.59 s, where the faults explain 5.5 s. The error is on the safe side.

Our first guess was that an acknowledgement had ended the leader's doubt. A script of that passed, and a print of each noted request showed the earlier copy.
No fix was tried. `TestKnownTwoRequestsFromBeforeAnElectionAddToAWait` shows it, and with two copies of one request it does not.

## 4157543: a starved host was dark for 150 ms, which is open

This is `starved-host-lapses`. It was found at 1dcef46d, and fails alike with e1d01280 undone.
The agent took 897 ms to get round to each datagram, and updates were limited to 40 bytes, far below the product's size. Its tenants made about eight changes a second.
Its head moved only at 9.5, 12.2 and 14.0 s. A grant is of use only once the host holds its version, so the step at 12.2 s added under half a second, and the lease ended at 13.9 s. Three packets were wrongly dropped.

Why each step took two or three of the agent's delays, and why no shed saved the lease, was not traced. No fix was tried.
Four scripts of a host that is starved under steady changes did not show it, so it has no test. `palisade-lab sim --seed 4157543 --trace` replays it at 1dcef46d.
