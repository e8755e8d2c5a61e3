# A lagging host went dark as an outage began

Found by a model's review of [an earlier fix](slow-host-lost-its-lease.md), and then scripted in the simulation.

**Cause.** A host that is behind cannot use its grants, and no witness vouches while replicas answer. If they then fell silent, the witnesses waited 750 ms, and the host up to 400 ms more to ask again. A lease with less left ran out.

**Fix.** With under 600 ms left, a host that keeps a grant asks every 100 ms. Once a request has gone unanswered for two round trips, it marks the next as urgent.
A witness then asks a replica itself, and vouches if that too goes unanswered. Safety never rested on how long a witness waits.

| rejected, on paper | why |
| --- | --- |
| Shed every lagging tenant at the last moment | A tenant that did nothing would be denied through the whole outage. |
| Grant a lease from the commit of the oldest version owed | Safety would rest on a follower's lower bound on that time. |
| Vouch at once, dated back to that commit | The leader dates vouches only to within 250 ms, which breaks the bound of 5.25 s. |

**Cost.** The hosts' protocol has one more flag.

**Left.** The witnesses need about 300 ms. A host that has been behind for all but that much of its lease can still be dark for up to 300 ms.

**Test.** `TestAnOutageCostsNoLeaseThatHasRunDown`.
