# Old replies hide a host's deafness

Found by the simulation, in seed 61026919 of 5c23593c9. It is open, as [the known issue](../../../docs/known-issues.md) `deaf-after-missed-renewals`.

**How it showed.** A zone went deaf at 26.98 s. The witnesses outside it vouched for one of its hosts at 28.03 s, though the controllers were up. A change then waited 6.6 s, where the bound is 5.5 s.
The zone had been deaf until 2.5 s before, which looked like the cause and was not.

**Cause.** A host stops asking a witness for vouches once it has had no reply for 0.5 s, which is sooner than that witness would vouch. But `Holder.MayHear` also trusts any reply of the last 2 s, even one to an earlier appeal.
This host had two renewals go unanswered, asked the witnesses at 26.56 s, and got their receipts and then a grant. So it believed that it could hear until 28.57 s, and asked for vouches until then.
The leader cannot know that a vouch went unheard, and rightly waits a lease from the last one. The bug therefore costs only time, and allows no packet.

**How long.** A script loses a host's grants until a witness has replied, waits, makes that host deaf, and makes a change. Each row is 12 seeds on an ideal network.

| from the reply to the deafness | wait for an ordinary host | wait for a witness |
| --- | --- | --- |
| No renewal is missed | 5.06 to 5.18 s | 5.05 to 5.17 s |
| 0.1 s | 6.90 to 7.08 s | 6.67 to 6.81 s |
| 0.5 s | 6.50 to 6.69 s | 6.26 to 6.56 s |
| 0.9 s | 6.10 to 6.29 s | 6.14 to 6.34 s |
| 1.1 s | 5.06 to 5.18 s | 5.05 to 5.17 s |
| 2.1 s | 5.06 to 5.17 s | 5.06 to 5.17 s |

`TestKnownAHostThatGoesDeafJustAfterMissedRenewalsHoldsABarrierLonger` plays the second row.

**What was tried.** With `MayHear` counting only replies to the present appeal, from just before that cut, no witness vouched and the seed passed. That confirms the cause, but was not tried as a fix.
Each lease from the witnesses begins a new appeal, so in an outage a host that lost its replies for 0.5 s would stop asking for vouches. It might be enough to forget the replies whenever a replica grants a lease.
The bug was found at the end of the work on 0.6.0, too late to test a change to the leases.
