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

**Test.** `TestAnOutageCostsNoLeaseThatHasRunDown`.

## A host that the witnesses were too late for

This page once said that such a host was dark for up to 300 ms. A sweep of the simulation's story showed 800 ms: the host stopped marking its requests as urgent at the instant that its lease ended, and so waited out the witnesses' usual patience after all.
It now goes on for 600 ms past the end. `TestAHostThatTheWitnessesWereTooLateForIsSoonLitAgain` fails without that.

| lease left as the controllers go, ms | 50 | 100 | 150 | 200 | 250 | 300 and more |
| --- | --- | --- | --- | --- | --- | --- |
| Longest time dark in four seeds, sampled every 5 ms: before | 800 | 800 | 800 | 800 | 790 | 0 |
| After | 200 | 200 | 100 | 0 | 0 | 0 |

## Why the rest stays open

We tried having witnesses vouch for every urgent request at once, with no look at the replicas. No lease then ran down, so none lapsed.
But with the controllers up, a host whose pulls never ended kept its lease for 8.65 s after a change in one of four seeds, against at most 4.9 s without that. A barrier waits for that lease, so this breaks Bounded wait.

The two promises meet here. While the controllers are up, a host that lacks a change must lose its lease on time. If they go just before then, the witnesses need a round trip that goes unanswered to tell the two cases apart.
`TestKnownAnOutageInALeasesLastMomentDarkensALaggingHost` shows what is left.
