# One tenant's edits darkened a host that was short of CPU

[One scheduler](../../decisions/scheduler.md) has since replaced the admission that this page describes.

*What it leaves open about leases is superseded by [A flooded host sheds the tenant](../../decisions/shedding.md).*

Part of [bug 78](../../bug-numbers.md). The bench showed it at 4,000 hosts ([host-lag.md](../../decisions/host-lag.md#which-hosts-count)).

**How it showed.** On three controllers and three kernel hosts, one agent shared its core with 40 busy loops. A tenant there added and removed 200 rules, up to 200 times a second, for 25 s.
The host went dark, and another tenant's flow lost 1,782 of 2,264 packets. Without the flood it lost none.

**Cause.** A host that holds a barrier for 4 s must be fenced. Admission slows down only for a tenth of the hosts, so that a few do not hold up everybody. Nothing bounded what those few were sent.

**Fix.** Every replica looks for hosts that, when last heard, were 300 ms late and lacked over 56 KB of edits. It shares that room out among their tenants, max-min fairly.
A tenant with more than its share gets that share as a window, which the host's acknowledgements open. It keeps it until the host has kept up for 10 s.
Past the window it may still make 256 edits a second, 64 at once, at each controller, and whatever only takes access away. The rest is asked about again after 300 ms, since another replica's hosts are heard late, and then gets 429.
Replicas need no new message for this. Other hosts' tenants pay nothing, and a host that dies charges no one.

All runs had five cores that other work was also using, at a load of 50 to 150 on 32.

| the flood above | runs | the other tenant's packets lost, of about 2,300 | flood's changes taken |
| --- | --- | --- | --- |
| before | 1 | 1,782 | 4,149 |
| Refuse for as long as the host is late | 4 | 0; 1,191; 94; 36 | 952 to 1,476 |
| A window | 3 | 0; 0; 0 | 508 to 888 |

The first try failed because each release let in half a second or more of the whole flood, before the host's lateness showed again.

| `bulk-members` on 100 hosts, with 16,000 VMs, two groups of 5,000 and 1,000 probes a second; seed 25480 | leases lost | packets wrongly denied | refused | slowest, s |
| --- | --- | --- | --- | --- |
| Five hosts held to a third of the CPU that they use, for 20 s | 9 | 257 | 0 | 13.8 |
| The same, with the window | 0 | 0 | 39% | 3.6 |

A model tester of the core then showed the same with no lack of CPU: a host 40 ms away that reached only witnesses, beside a tenant that applied 19,800 rules again and again.
Another tenant lost 1,952 of 2,810 packets there. With the window it lost none, and 40 of 103 applies got 429.

**Tests.** `TestATenantThatSwampsAHostIsHeldToItsPace`, `TestADeadHostCostsNoTenantARefusal`, `TestATenantThatSwampsAHostCanStillTakeAccessAway`.

**Cost.** A tenant's bulk changes go at the pace of its slowest host that answers, whatever makes that slow. If the host then dies, they are refused for up to 4 s more.
While one tenant's backlog stalls a host, another that piles up 28 KB there is held back too. Each replica reads every host's head five times a second.

## The window refused too much

A model tester of these fixes found three faults in it.

| how it showed | cause | fix |
| --- | --- | --- |
| An apply that only narrowed a rule got 429, and the flow went on. | Any rule that was not there already counted as a grant. | A rule that lies within one that the change takes from the same group is none in the line of large changes. One such change of any size passes the window, and the next once that is paid for at 256 edits a second. |
| An apply of one rule never got the 256 edits a second. | A list of rules was charged the most that it could alter, which is over the burst. | While the window is shut, the rules that come and go are counted, and charged once. |
| A host that heard nothing, but was heard, cost its tenant 429s for 9 s. | It counts as slow until its session is lost. | Small applies now pass, by the row above. Large ones are still refused. |

**Tests.** `TestATenantThatSwampsAHostCanNarrowARuleAndHasItsAllowance`, `TestNarrowingPastTheWindowMustBePaidFor`, `TestASmallApplyOverManyGroupsPaysOnceThoughItNarrows`.

**What failed.** Another model tester broke two first tries.

- All narrowing passed. A tenant that shortened 19,800 ranges again and again then darkened the host for its neighbours.
- A fenced host held nobody back. A slow one then stayed dark for 15 s under the flood, in place of 3 to 8 s, so that was undone.

## Narrowing got 429

That bound refused a second large narrowing, though it is a revocation. It now waits until the host's window opens or the last is paid for, for as long as its client does. Meanwhile it holds no turn in the line of large changes.

Ten applies in a row each narrowed 19,800 rules, behind a kernel host with round trips of 80 ms through its witnesses. Seven got 429 before. Now none did, and those seven took 2.0 to 5.1 s.

**Test.** `TestNarrowingBehindASwampedHostIsNeverRefused`. `TestASmallApplyOverManyGroupsPaysOnceThoughItNarrows` expected that 429, and now expects that the apply is not taken.

**Cost.** It holds its memory while it waits. It asks every 300 ms, so its own tenant's grants can take the window first.

## A small narrowing waited behind a large one

Found by a model's review. While the tenant's grants used up its 256 edits a second, a narrowing of one rule waited until the last large one was paid for, which can take minutes.
Narrowings of up to 64 edits now have 256 edits a second of their own. So a swamped host can be sent that much more. **Test.** `TestASmallNarrowingWaitsForNoLargeOneAndNoGrant`.

A large one still waits past its `?timeout` (`TestKnownALargeNarrowingThatWaitsForAHostOutlastsItsTimeout`). By then it can only be refused or let in, and it is a revocation.
To let it in is, with `timeout=0`, the first try above, which darkened the host for its neighbours. The Go client asks for a second, and such a host needed 2 to 5 s for each, so plain use would do so too.

## A fenced host stayed dark under a flood

**How it showed.** That host's agent was paused for 6.5 s, beside a tenant that replaced 19,800 rules again and again. It then stayed dark for 6 s, 23 s and over 25 s.

**Cause.** Traced in the simulation. Nothing holds a flood back while a host is silent, or has no session. The host fetched every edit that it had missed, up to 5 MB for a tenant of 130 KB, and fell as far behind again meanwhile.
It then joined, held barriers while it fetched those, and was fenced again.

**Fix.** A pull says that its host is dark. If that lacks over eight full datagrams of edits, and a reset is smaller, it gets the reset. It was then dark for 4.8, 4.9 and 2.4 s.

**What failed.** The first try reset only a host with no session, and not twice in a row. That was enough for the simulation's flood, but the real one kept the host dark for 5.9 s, 5.0 s and over 25 s.

**Tests.** `TestARelayedHostThatIsFencedUnderAFloodSoonComesBack`, `TestOnlyADarkHostGetsAResetInPlaceOfALongBacklog`. With the threshold at one datagram, 2,500 seeds took the path 302 times, and none failed.

**Cost.** A pull has one more field, which 0.3.0 ignores. For such a pull a replica makes both answers.

## One change that takes 4 s

No renewal waits for a pull: witnesses vouch for a host that holds no barrier, and in the simulation one kept its lease through a fetch of 6 s.
But a barrier must end within 5.5 s. A host that has not applied the change by then must pass none of that tenant's packets, and a lease is for all its tenants.

We built the other way out. After 2.5 s the host asked for the update without its heavy tenants, dropped those, acknowledged, and loaded them afresh. In the simulation, with round trips of 300 ms through witnesses:

| rules replaced | the host is dark, as it is | with that: the other tenant | and the one that made the change |
| --- | --- | --- | --- |
| 8,000 | 0 | 0 | 0 |
| 10,000 | 0 | 0 | 6.4 s |
| 16,000 | 1.0 s | 0 | 10.0 s |

The host must give up well before it knows that it would be late, and the snapshot, with both sets of rules, is larger than the change. So it denied for seconds flows that now lose nothing, and was not kept.
It would also not help a filter that spends the time inside `Apply`.

## What is left

- **The start of a flood.** All that comes before the host has answered late is let in. A host that answers while it works, as a kernel host does with a pull, survives eight times its rate in the test, and one that is silent three times.
  `TestKnownTheStartOfAFloodCanCostAFarSlowerHostItsLease` shows five. To count silence would make a dead host a cause of 429s.
- **A host that is heard but hears nothing** costs its tenants' large changes 429 until its session is lost, about 9 s (`TestKnownAHostThatHearsNothingCostsRefusalsThoughItIsFenced`).
- **A second large narrowing waits** for the swamped host, and so is late on the tenant's other hosts too (`TestKnownASecondLargeNarrowingWaitsForASwampedHost`).
- **A relayed host that is fenced under a flood** still needs up to two resets, which can take 5 s (`TestKnownAFloodKeepsAFencedHostThatIsFarAwayDarkForSeconds`). To hold the flood back for a host with no session would let a deaf one cause 429s for ever.
- **One change, or a run of revocations,** that takes a host over 4 s (`TestKnownOneChangeThatTakesAHostFourSecondsCostsItsLease`). A tenant can revoke only what it was granted, but that may be much.
- **A host with too little CPU for its packets.** With `bulk-members --hosts 100` and all its 20,000 probes a second, the five starved ones stood still for up to 5.4 s, and lost two leases with the window and six without.
