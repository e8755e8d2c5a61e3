# Renewals have a path of their own

[The manual](../../docs/design/link.md#renewals) has the design.

## The problem

In one run with 20,000 hosts on one machine, 19,202 healthy ones lost their leases. Starved hosts probably began that, but the product kept it going. Counters in four runs of 0.5.0 showed how:

- A renewal passed a lane, a step, the leader's step, the leader's applier, a step and a lane again, and shared each with changes. On one core, grants took 3.0 s on average.
- Three places dropped a request after 2 s, with its work done and 3 s of lease in it. Lanes threw away up to 4,300 answers a second.
- An unanswered host asked again within 400 ms, and five witnesses relayed each try. A stall took 4,000 hosts from 4,700 to 11,000 requests a second.
- A grant was of use only with every tenant's changes up to its version. About 95% of dark hosts' requests came while they held one that they could not use.

The simulation could show none of this, since work took no time there.

## The simulation first

Appliers, lanes, steps, renewals and agents now each take a given time over their work. The story has 20 hosts and 20 changes a second for 12 s. The figures are requests a second at the controllers, on four seeds.

| what is slow | calm | before: first 3 s, then | after: first 3 s, then |
| --- | --- | --- | --- |
| The appliers, the leader's alone, the lanes or the steps | 36 to 39 | 85 to 182, then 68 to 77 | 36 to 41, then 37 to 38 |
| The hosts | 36 to 39 | dark within 8 s | 37, then 37 |
| All of these | 36 to 39 | dark within 8 s | 50 to 52, then 37 to 38 |
| The renewals themselves, by 400 ms a turn | 36 to 37 | | 61 to 67, then 40 to 41 |

The "after" column has two seeds. Before, hosts read in order of arrival in the simulation, and the daemon's newest first. Both now run one queue.

## What was built

**Two answers.** The grant leaves as soon as a quorum has confirmed the term. The update follows the old way. A request stays one datagram, which the renewer opens once and shares with the lane and the step.
We did not give the renewal a request of its own. That would double what hosts send, and give them two timers.

**A grant from a state that is behind.** The lease model gained leaders that lag, and found what that needs. It holds in 185,654 states, and catches each of these rules' absence within ten steps.

| rule | without it |
| --- | --- |
| A new leader first applies all that its predecessors logged. | It grants a session that is lost. |
| A request is judged and noted under one lock, and the wait reads the notes after it has seen the fence. | A grant falls between the two. |
| A barrier counts from when the leader applied it. | A grant after the commit lacks the revocation. |
| It never counts from before the election. | A follower that was ahead of the last leader clears the barrier early. |

So a fence that is committed and not applied is safe, since its wait has not begun. The leader still refuses a session once it has proposed its fence, which covers all fences but those of a join or a revocation.
The model has no revoked host that hears of it before the leader does. We found by reading that a lagging leader would renew such a witness, whose seat is off. A host now ignores grants from before its revocation.

**Waivers.** Witnesses used to vouch for a host that was catching up, once the replica's relayed answer let them. That took five relayed requests and five vouches for what the leader could say itself. It now waives the version, in the same cases, and counts that as a vouch.
While many hosts are late it waives every grant, since a fleet that wakes from a stall has no time for a second round trip.

**One relay.** The other four witnesses no longer see the answer, so the host's request says when its silence began. A witness vouches once it has seen 750 ms of one such run, which a stray copy cannot show.

**Repeats** wait for twice the last round trip, up to a whole second, and back off to once a second. We did not stretch the period itself: a restart of 2 s leaves it no room.

## Shedding a tenant that is only late

A host has two tenants, and its pulls take a given time for that long. These are the packets that each loses at 100 a second, late tenant first, as the mean of six seeds.

| when the late tenant is shed | 3.0 s | 3.6 s | 4.2 s | 6 s | 10 s |
| --- | --- | --- | --- | --- | --- |
| Never, as before | 0 / 0 | 0 / 0 | 2 / 2 | 162 / 162 | 573 / 573 |
| 1.5 s before the fence or the lease's end | 310 / 0 | 370 / 0 | 430 / 0 | 610 / 0 | 1,010 / 0 |
| 200 ms before either | 0 / 0 | 0 / 0 | 430 / 0 | 610 / 0 | 1,010 / 0 |
| **200 ms before the lease's end** | 0 / 0 | 0 / 0 | 215 / 0 | 610 / 0 | 1,010 / 0 |

To shed is dear for the late tenant, since its load is as slow as its changes were. It pays in packets only with one further tenant at 10 s, or three at 6 s, and at 4.2 s hardly ever. But no tenant then loses a packet for another's change.
A host therefore keeps a late tenant if it has no other, or if the replicas have just fallen silent: the witnesses come within 200 ms, and a shed tenant would be denied for the whole outage.
The late tenant's grants now wait for its load, where a dark host held them for 5.25 s.

## A fast link that stayed slow

One pull's turn of over 15 ms a part marked a link as slow, and only a later pull could undo that. Each lost datagram then cost 200 ms. The mark now ends after a lease, and a turn's longest gap does not count.

## Measured

These ran on a quiet AMD EPYC of 32 cores. "Before" is 0.5.0 with the same bench, and "after" has all of 0.6's other changes up to then, so no row shows this change by itself. Each figure is one run. No run allowed a packet wrongly.

| workload | before | after |
| --- | --- | --- |
| `lossy-zones` on four cores, seeds 910 to 912: p99 | 142, 299 and 239 ms; the last two broke Bounded wait | 98, 106 and 104 ms; every promise held |
| `crowded-renewals` on 16 cores, seeds 901 and 904 | No lease lost; p99 3,337 and 339 ms; 537 and 0 refused | No lease lost; p99 566 and 304 ms; none refused |
| `all-hosts-stall`, seed 902, in full effect for 1.6 and 1.7 s | No lease lost; recovered in 1.1 s; every promise held | No lease lost; recovered in 1.6 s; **Bounded wait broke 14 times** |
| `all-hosts-stall-long`, seed 903 | not run | **Recovered in 11.3 s**, against a goal of 10; 20,124 leases lost; none refused; the slowest change took 20 s |

The mended bench no longer makes 0.5.0 lose leases in the second and third rows, so only the simulation shows that gain. The runs of the second and fourth rows were inconclusive about time.

The first of the 14 late changes was at 1.5 s, before the stall, and we did not find its cause. That run's median was 27 ms, against 18 before. Each renewal now costs its host a second datagram, which may be a part of that.

"Recovered" waits until the last host has a lease that was not waived, so hosts may have been lit sooner. We did not measure that. After the long stall, 20,000 hosts on one machine pull 8 s of changes at once, and 124 more leases lapsed than there are hosts. We suspect those pulls, which no rack shares.

## Wrong guesses

- **That a host must shed before its fence.** The grant told it when that would come. But a fenced host joins again in a round trip and keeps its lease, so the timer only shed more, and we deleted it.
- **That a fence does no harm while the leader is behind.** In 2 of 700 seeds a host's pull waited for the leader's stalled applier, the leader refused its session, and its join waited for the same applier. A leader that is over 750 ms behind now has the patience that it has in a mass fault.
- **That a host could shed on a grant and acknowledge later.** Through a witness that was 200 ms, so its snapshot was made before the floor had moved, and was four times the size.
- **That a path at the controllers was enough.** Slow hosts still went dark until they read grants before updates.

## What is left

- All goroutines still share Go's scheduler, and one reads the socket. Controllers that are short of CPU delay grants too.
- The known issues `lapse-while-loading` and `mass-enrolment` have the cause that waivers address, but their scripts were not run, so they stay listed. `snapshots-shed-bystander` is about the order of pulls, and is untouched.
- Pulls and reports repeat by their own rules, which this did not change.
- A host still goes dark if its link is too full to bring it a partial update, since it then has no tenant to shed. That is `feed-darkens-slow-host`.
