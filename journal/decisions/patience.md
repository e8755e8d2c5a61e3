# Patience only for hosts that show life

This supersedes the 5% rule of [lease.md](lease.md#decisions-along-the-way), and what was left in [bug-barrier-held-past-bound.md](../bugs/leases/barrier-held-past-bound.md).

## The problem

While over 5% of hosts were late, the leader waited 30 s before it fenced any. That rule is what keeps a loaded fleet lit: without it, [a burst on 200 hosts cost up to 210 leases](lease.md#the-two-times-measured).
But a lost zone is also over 5%. With a third of the racks and the leader gone, `third-lost` had a p99 of 30.6, 30.9 and 62.3 s in release 0.3.1.

The least that such a loss can cost is the election and one lease, 5.105 s, since a new leader must take every host as just granted.

## The options

| | why not |
| --- | --- |
| Drop the rule | Sick controllers would darken a sound fleet. |
| Fence at once if the late hosts share a zone | A third of the racks, or 6% of the hosts, share nothing. And a zone's controller may be the sick one. |
| Have patience with hosts that are heard | A zone that hears nothing is heard. A sound fleet whose requests the controllers drop is not. |
| **Have patience with hosts that hear grants, or get vouches** | Chosen. A host that has neither for 4 s is dark a second later, fenced or not. |

Only the last was built. Two things tell the leader:

- Each request says how long the host has asked in vain.
- Each witness's own request lists the hosts that it has vouched for within 4 s, or is about to. A host is disowned once the witnesses that omit it leave the rest no majority.
  The witnesses that are cut off with a zone vouch for all of it, so one witness's word must not count as life.

Neither is needed for safety. The wait still ends only when the witnesses have acknowledged the fence.

Only hosts that show life count towards the 5%. Otherwise a lost zone would earn a lone slow host the patience, and the vouches, that it does not get in a whole fleet.

**The list is capped at 256 hosts**, and a longer one counts as "any host". We first meant to send a bitmap, 500 bytes for 4,000 hosts, but hosts' ids are random. On paper an exact list of 20,000 is over 50 KB, four times a second, to controllers that are already sick,
and a filter that fits a packet is 60% full at 8,000 hosts. The cap costs something only after witnesses have vouched for hundreds, as in a slow election: the fence then comes 4 s after the last of those vouches.

## What the model found

`Patience` in package `model` failed twice before any code was written.

1. We dated a host's life by the last grant that it said it had. That word comes only with the next request, so a restart of 2 s made a sound host look 4 s dead. Life is now dated by the first request that went unanswered.
2. A host that witnesses had served said that no replica had answered it, and was fenced once their list forgot it. A majority's vouches now count as an answer.

## Hosts that hear nothing

They cost the most, since whatever is sent to them may have arrived.

| | revocations | grants behind them |
| --- | --- | --- |
| As first built, simulated, on the seed that lost two batches in a row | 7.9 s | 9.2 s |
| The same on the bench, 30 hosts; 4,000 hosts on a busy machine | | 9.4 s; 11.5 s |
| A host that hears no witness asks for no vouch and no grant: the bound | 5.5 s | 7.5 s |
| The same on the bench, 30 hosts | | 6.8 s |

In the first row all witnesses relayed to one replica, its batches were lost for 750 ms, and so they vouched, which began the wait again. Among thousands of deaf hosts any such hiccup finds one.
A witness cannot simply refuse a host that has missed its answers, for that host may be well again, in an outage. So a witness replies to every request, with a receipt if not a vouch, and the host decides.
After 500 ms with no reply it asks that witness for no vouch. With no reply from a majority it asks the replicas for no grant. Any answer makes it ask properly again, at the cost of one round trip.

## Replacing witnesses

A retired panel counted as vouching until a slow host's word of having left it arrived, unless most of it sat on the next panel. A host drops a panel's vouches as it leaves, so whatever a witness says after the retirement covers all that matter.
An unseated witness therefore repeats such a last word for one lease. The lease model catches one that is given before the retirement, or that omits live sessions.
Keeping unseated witnesses informed of fences would also have worked, but needs the log to remember a third panel.

## A lost join

A host with no session rested a second after any answer, since it might have to wait its turn. If its join was proposed and lost, that second was wasted, and one seed in about 450 of `TestAHostFlushedInAnOutageIsServedSoonAfterIt` failed.
The answer now says whether the join was proposed, and the host then asks again after 100 ms and four round trips.

## Measured

The slowest accepted change that was due during the fault. Each is one run, on a shared machine so busy that the bench called its times inconclusive. None allowed a packet wrongly where that count was kept.

| fault | 30 hosts, 50 changes a second | 4,000 hosts, most of them stubs, 2,000 a second |
| --- | --- | --- |
| A zone loses power with the leader | 5.3 s | 7.0 s |
| A zone is not heard | 5.9 s | 6.0 s, but 10 s as it returned |

The large runs came before the scheduler, and refused thousands of changes. Their zones also took 10 and 24 s to return, and dropped allowed packets meanwhile.

## What it costs

- Hosts that are fenced stay dark if an outage of the controllers follows. Before, the witnesses could have lit them again for 30 s.
- Many hosts that stand still together for 3 to 4 s are now fenced, as one would be, and must join again.
- A zone that is slow, and not lost, still holds changes for up to 36 s.
