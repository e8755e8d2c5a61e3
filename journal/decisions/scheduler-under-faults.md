# The scheduler under faults and floods

*What this page says of the window, of a tenant's part and of holds is superseded by [the applier's line](line.md).*

This follows [the scheduler](scheduler.md). [docs/design/admission.md](../../docs/design/admission.md) has the result.

## The problem

The scheduler took every delay for a line that it had caused, and held writes back to cure it.

- On separate machines at 10,000 changes a second, the slowest hundredth spent 538 ms in the queue, while commits took 20 to 70 ms and three cores were idle. With the limits switched off, none was refused.
- `zone-lost` on a busy machine refused nothing while the zone was away, and 1,901 changes during its return, at an unchanged load.
- On 12 and 18 hosts, with changes of 30 to 150 edits and hosts slowed by 300 to 800 ms, three mixes of faults refused 7, 35 and 45 changes.

The principle now is that **a tenant is held or refused only for a delay that load has caused.**

## Delays that no load causes

On the simulated clock, one controller takes 3,500 changes a second and 650 more from one tenant, for 5 s. The log has ten times that capacity, and each commit takes 2 to 80 ms at random.

| change, each on top of the last | others refused, of 17,500 | their p99, ms | the busiest refused, of 3,250 |
| --- | --- | --- | --- |
| Before | 1,939 | 1,080 | 2,439 |
| The window narrows only if a write that began after the first delayed one is delayed too | 0 | 81 | 1,675 |
| A tenant's part goes by the mean commit, and not the quickest | 0 | 81 | 1,675 |
| Floods may owe hosts as much as ordinary work does | 0 | 81 | 1,674 |
| Hosts' budget goes by the mean commit too, and a tenant's rate is 6,000 a second | 0 | under 108 | 0 |

The middle two gained nothing by themselves, since the next limit was just behind. With all four, three older rules could go with no test failing: the smaller part for a line that has stood, the guess at a rival's load, and the time of a change that is alone.

**Wrong guess:** that the mean is safe if it is taken only while nobody waits. On a log of 200 commits a second, one burst raised it to 107 ms, its tenant got 233 places, and another token waited 585 ms. It now counts only as far as the log has been seen to serve that much.
Nor is a write alone because it started first. Later ones may overtake it, and its time then widened a runaway's part to 1.3 s of that log.

## Uneven commits

That test then passed by only 2 ms, and failed now and then by the order of goroutines. It was briefly listed as a known issue.

**Wrong guess:** that the window was the cause. A log of each wait showed the tenant parked for *credit* most of the time, often while hosts owed nothing.
Writes in the log count against hosts' budget, which had room for a mean commit, so any longer commit overdrew it. The window narrowed only a few times, when a commit took 50 ms more than the quickest.

Both now allow for jitter, as TCP's timeout does. The usual mean deviation would also grow with a line in the log, and so widen the window that is meant to cure that line.
So jitter is measured only from the writes that are *quicker* than usual. It fades while writes queue, and is at most 50 ms.

| the busiest tenant's p99, ms | before | after | other tenants' | the test's limit |
| --- | --- | --- | --- | --- |
| Commits of 2 to 80 ms | 106 to 109 | 81.5 | 81.4 | 108 |
| Those, and hosts 2 to 120 ms away | 205 | 186.9 | 186.9 | 225 |

## A loss of capacity

The log loses 85% of its time for 5 s, at the peak.

| option | refused, of 6,300 | p99, ms |
| --- | --- | --- |
| Refuse by the length of the line, as before | 206 | 651, of those served |
| **Refuse nobody for 10 s, unless clients ask for a quarter more than they did** | 0 | 1,472 |

A refused change comes again a second later, so to wait is no worse for it. The first try took one calm second for the usual load. A flood whose first second the window absorbed then passed for usual, and waited 9 s. It now takes three.

## Slow hosts

A swap that a swamped host held was refused after 300 ms, however short its line. It now waits until its deadline. The three mixes above then refused 0, 2 and 0, in one run each, and 9, 9 and 19 just before that change and the debt below.
The simulation also refused a burst of 40 changes while hosts were silent. A line that a second of its tenant's allowance covers is now never too long.

Another mix, of 12 hosts with one slowed by 800 ms (seed 7104), still refused 16 or 17 changes, and up to three under their fair share. All were swaps of 60 edits.
Changes through other controllers had taken their tenant's savings, and a burst is 32 edits. So its grants of 30 edits passed, and no swap could, however long it waited.

| option | outcome |
| --- | --- |
| Let a large change take the allowance into debt | Not built. The tenant's small changes and revocations would then wait for that debt. |
| Let it pass once the allowance is full | Not built. Those grants kept it from filling. |
| **Give large changes the allowance's rate, apart from it** | That mix refused none. A flood of both sizes can now send a swamped host 512 edits a second through each controller, and [shedding](shedding.md) bounds the harm. |

Such a change is refused on arrival only if its line would outlast its deadline. Two more mixes, with up to 400 edits in a change, had nine and six 429s before, and none in their last runs.

**What is left.** A tenant that is far past its allowance still has its swaps held, here for up to 1.2 s, and what they revoke is late at healthy hosts too.
A probe met a late change of about 200 edits in three of five runs of the heaviest mixes, and in none of two before this change. In the one run that logged holds, it matched a swap that was held for 0.8 s. It is the known issue `held-swaps`.
To let swaps pass as revocations do would have the host shed their tenant, and so turn a delay into dropped packets. That was not tried.

## Three limits that had been lost

| limit | cause | mend |
| --- | --- | --- |
| A flood is held to the pace of a host that is 8 times too slow | The flood still had its savings when it was noticed, and was noticed only at the host's next advance. Either alone was enough for a fence. | Savings go into debt. A host counts if it has advanced within a second, so one that goes deaf in a flood holds it for under a second. |
| 99 VMs pass while hosts load 100 | No change of over 32 edits could use the allowance. | Savings cover changes of under 100. |
| A tenant that floods other controllers is refused here | Its rate was for each controller. | It is for all. |

## Light tenants among thousands

The quicker window cost one of forty light tenants a refusal: by chance it had sent four requests in 1.2 s. To let light tenants' line grow to 1.1, 1.25 or 2 s cured that, and took a flood's p99 from 2.3 s to 2.6, 3.0 and 3.1. To remember twice as long cured it at 2.4 s.

The scheduler has 1,906 lines, as it had.

## Bounded wait

A lease is lost after 5.105 s, so the bound fell from 5.5 s to 5.25, and that of a mass fault from 36 s to 35.25. The checker had also given every change a whole wait after an election. With no faulty host it now gives 2 s.
4,000 new seeds of the simulation keep to those. A zone that went deaf with the leader did not: in one script its last lease was lost 8.69 s after the fault. So a deaf host keeps its 5.5 s. The 3 s for an election were left alone.
Two later seeds showed what the old allowance had hidden: the checker did not count a rebooted host's old lease from the election, as the manual does. It now does.

## At full size

These ran on 32 cores at 7391c423, with 500 real hosts among 4,000. `bulk-members` and `starved-controllers` had only real ones. Each is one run, so **no row has its three seeds yet.**
A second series, at 7b9d3060, had 200 to 2,400 core-seconds of each run taken by the machine's host. Only the two runs marked * say anything, and `restless-fleet` and `zone-lost` did not finish.

| workload | seed | refused | times, ms | promises |
| --- | --- | --- | --- | --- |
| `slow-controllers` | 6106; 6117* | none | p99 477; 469. At most 1,628 | held in both |
| `outage-backlog` | 6102 | none | The longest wait was 35.7 s, of which 30 were the outage. Changes sent after it took at most 5,823 | held |
| `kestrel-peak` at 10,000 a second, for 6 s | 6103 | none | p99 96 | |
| then at 20,000, ignoring holds | | 8.7% | p99 2,153; refusals 64 at the median | |
| then at 40,000 | | 20% | p50 3,940; refusals 3,522 at the median | inconclusive; no lease lost |
| `hot-tenant`, for 20 s | 6101; 6114* | 2.9% of the flood, and no small tenant; none | small tenants' p99 went from 19 to 1,809; from 33 to 144 | inconclusive; no lease lost |
| `bulk-members`, for 12 s | 6105 | 35%, and no small tenant | p99 3,830 | inconclusive; no lease lost |
| `starved-controllers`, for 12 s | 6104 | 42% | p99 4,903 | those about time broke, and 45 refusals were under the fair share; no lease lost |

On 96 hosts at 500 changes a second, `zone-lost` and `third-lost` refused none, at 8fdcb83b with seed 6201.

### What is missed, and why

- **Twice the capacity.** The controllers served about 18,000 a second on 12 cores. At 40,000 the driver sent 2.3 s late, and most of a change's time went before any controller had read it. So the run says neither what they keep nor how soon they refuse. It needs a driver on another machine. [The roofline](scheduler.md#past-capacity) for a client that ignores holds is two thirds.
- **A flooding tenant, within 1.5 times.** The flood is within capacity, so it is served: the queue took 0.3 ms, and the barriers 62. Hosts' budget lets a flood double their usual time by design, and nothing tells it from a job of 5,000 creates a second, which must not be refused.
  In the run that reached 1,809 ms the driver sent 394 ms late, and some hosts were swamped. Whether a stall or the wider window began that is not known; before these changes, one run had 119 ms.
  In turn on 200 hosts and four busy cores, small tenants' p99 in the flood was 436, 444 and 627 ms at 9eb30daa, and 423, 1,783 and 530 at a2e6bc6c. Every run stalled, so that does not settle it. A trial that held floods to one change at a time was in the spoilt series.
  [Later runs](ahead-of-a-flood.md) found the cause in the link, and not in the window.
- **`bulk-members`** still needs more of the hosts' cores than there are.
- **`starved-controllers`** has commits of 196 ms. Not to shrink revocations' shares while starved was tried on 200 hosts, twice in turn. It refused 0 and 0 under their share in place of 0 and 2, but took revocations' p99 from 1.8 s to over 3, and was dropped.
- **A flood that fills a controller's cores.** The slowest revocation took 193 ms on four cores and 232 on two. With one turn to read for each tenant in place of half of them it took 297, so that was dropped.

## Before the release

Each row is one run on 32 cores, with 500 real hosts unless it says otherwise. "Waited" is the core-seconds that the machine's host took, and rows with over 200 say little.
Seeds from 9101 ran just after [the fix for uneven commits](#uneven-commits), and those from 9201 at dbf0de11, whose applier and lanes are cheaper.

| workload | seed | waited | refused | accepted changes, ms | promises |
| --- | --- | --- | --- | --- | --- |
| `kestrel-peak` at 20,000 a second, for 10 s | 9101; 9106 | 21; 12 | 16%; 16% | p99 2,058; 1,998 | those about time broke |
| The same | 9201 | 531 | 56% | p99 3,222 | inconclusive |
| With 23 cores for controllers and driver, in place of 18 | 9202 | 203 | 16% | p99 2,420 | inconclusive |
| With rounds spaced three times as far (not kept) | 9201 | 214 | 20% | p99 1,986 | inconclusive |
| At 40,000 a second, from its 3rd to its 9th second | 9102 | 2 | 56% | p99 1,736 | inconclusive |
| `outage-backlog` | 9103 | 2 | none | the last 5.1 s after the outage | held |
| With all hosts real, and shorter calm phases | 9204 | 214 | none | 11.3 s | inconclusive |
| `hot-tenant` | 9104 | 1 | none | small tenants' p99 went from 17 to 55 | held |
| With 80 real hosts | 9206 | 10 | none | from 18 to 61 | held |
| `starved-controllers`, all real | 9105 | 1 | 40%, and 25 under their share | p99 3,958 | those about time and neighbours broke |
| `bulk-members`, all real | 9205 | 61 | 34%, and no small tenant | p99 3,371 | inconclusive |

No healthy host lost its lease in any of them.

- **20,000 a second is missed.** About 16,800 were served. The controllers used 12.5 cores and the driver 3.4, of the 18 that they share. The controllers use 6.7 at 2,000 a second, so each further change costs them 390 µs, and the driver 200.
  By that arithmetic 20,000 need 17.7 cores, which no order of admission can save. Earlier runs had refused 0.1 to 9%. They were not timed in turn with these, so we do not know whether the code or the machine made the difference.
- **Revocations are late past capacity.** In three runs we logged why each had queued for over 250 ms. Nearly all were of tenants under their fair share, which may not be refused, while their queue was already refusing others. Neither a grace nor credit was among the four commonest reasons.
- **At twice the capacity** the cluster served 17,500 a second, so it keeps its 90% with clients that keep to holds. Refusals miss their 100 ms: they took 6 ms at the median and 251 at p99, while the driver sent 75 ms late at p99.
  In the first 3 s their p99 was 3.3 s, since a flood's start is taken for a burst.
- **A flood of changes** triples small tenants' p99, all of it in barriers. **Wrong guess:** that the real hosts' shared cores cause that. With a sixth as many it is the same.
- **A flood of requests** at a controller with four cores of its own made revocations take 19 ms at the median, 80 to 84 at p95, and 130 at most, in two runs. On four shared cores their p95 went from 8 ms to 116. The known issue's test now compares those two, since 250 ms no longer showed anything.
- **`outage-backlog`** has now kept every promise twice on stubs. It stays a known issue until it has with real hosts.
- **`starved-controllers` and `bulk-members`** are as they were, and nothing more was tried.
