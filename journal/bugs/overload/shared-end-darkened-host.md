# Rules with one end got a healthy host fenced

Found by a model tester of the core, with the case `shared-end-darkens-host`.

**How it showed.** Sixty tenants' 18,000 rules each ended at one time. Their host's agent was silent for seconds, was fenced, and dropped every tenant's traffic.

**Cause.** The agent ended all due rules in one update of the filter, on the goroutine that renews its lease.

**Fix.** An update goes through about 10,000 deadlines, in whole tenants and the most overdue first, and the agent rests for 10 ms between those. A rule that arrives already overdue still ends in the update that brings it.
While some are left, the lease is cut to what the most overdue may last. The promise allows 4 s for the agent's time of day being late. Whatever a quick round trip proves unspent goes to this work, which so has about 9 s.

| rejected, on paper | why |
| --- | --- |
| Extend no lease until all have ended | The host goes dark just the same. |
| Begin before the end | It drops allowed packets. |

**Cost.** In a large shared end, a rule may pass packets for some seconds more, within the promised bound.

**Past those 9 s** the host at first still went dark until it had finished. It now sheds the tenants that are left, once the lease has no room for one more stride and a renewal.
A tenant with one rule of the same end would have been shed with the rest, so tenants with up to 1,000 due rules go first. A margin of a whole second shed two tenants that would have been done in time, and it is now 600 ms.

A model tester then found three faults in that, with `expiry-sheds-for-whole-outage` and `slow-expiry-darkens-without-shed`.

- A tenant that was shed in an outage stayed denied until it ended. None is now shed then, so **in an outage the host still goes dark** past 9 s. To mend that, a filter must be able to deny a tenant and keep its table.
- An agent that started in an outage had only 5 s. The memo now keeps the unspent time.
- Each request for the lease ran a stride first, so a starved host never read its answers. Requests now run none while strides go on, and a stride waits up to half its length for a lease that is running low.
  It was still dark for 17 s, since it lagged with the logged expiries of 20 tenants, and shed only those that it was pulling.
  A lagging tenant now also overwhelms a host if strides have yet to reach it, if it is large and waits for a pull, or if its changes take a second to prepare. That left 0.8 s, which went once the host allowed for a stride before its lease's end.

**Tests.** `TestRulesThatShareAnEndNeitherSilenceTheHostNorOutlastTheirBound`, `TestATenantWithFewDueRulesWaitsBehindNoOther` and `TestARuleThatArrivesLongOverdueWaitsForNoStride`.
