# One fair queue, and what stands before it

*What this page says of admission is superseded by [the scheduler](scheduler.md).*

[One scheduler](scheduler.md) has since replaced the admission that this page describes.

The queue replaced the gate and the throttle of [admission.md](admission.md). Those guessed what kind of overload they faced, by
thresholds tied to Kestrel's peak. The queue knows no peak: a window of work may be in flight, tenants and then tokens take turns by cost, and a write that would wait too long is refused on arrival.

## Costs and the window

- A request costs 512, an edit 64, and eight bytes 1. Hosts cost as much again for each 600. These are round numbers from profiles, and were not fitted.
- The log's part counts until the write is applied, and the hosts' for their median lag. Both count from the write's start. When the hosts' part began only once it was applied,
  a whole window of wide changes started at once, and two busy tenants pushed every host into pulling (e73c242).
- Every write counts at least half a request for that lag, which includes the leader's. Before, a small tenant's write left the window as soon as a follower had applied it.
  On the simulated clock, with a leader at a third of the offered rate, accepted changes' p99 went from 29.7 to 3.3 s.
- The window shrinks while commits or hosts take over 200 ms, or a commit takes 50 ms more than one that had little ahead of it, to 32 requests. It shrinks to 4 while input waits over 10 ms for a processor.

`admission/queue_test.go` plays elections, slow leaders, runaways and outages on a simulated clock.

## The simulated clock has no scheduler

All of those tests passed, and real overload still collapsed. In `overload.json` a commit's p99 was 2 to 3 s, and one controller answered 39,508 writes with 503 in 5 s.
Each 503 puts a write in doubt, and such a write is sent again through every 429. We counted requests by route and status, and sampled Go's run queue.

| cause | change |
| --- | --- |
| Connections were read as fast as they filled, so up to 14,000 goroutines were ready to run. A goroutine that the network wakes joins the end of that line, and a commit needs several. | While writes wait, a few connections at a time read 2 KB, and first let all that is ready run (15c5ae7). |
| A window of 32 cannot protect the processors: it allows 10,000 writes a second. | The time that those reads wait is a signal of its own (15c5ae7). |
| A write that queued for its whole hold of 1 s timed out at once, and came back as a wait with a linearizable read. | The queue's time is left out of the hold. |
| Any call over 100 ms made its client ask all controllers whether they were ready, ten times a second. That also happens behind a dead host. | Comparisons that find nothing back off to one a second. |
| A client took a controller that was 300 ms behind the quickest for silent, and dropped its calls, which were then in doubt. | It allows eight times the quickest's time. |
| A write was decoded before it was refused. | Not if even a revocation would be refused (cb3430c). |

One run each, on one 32-core machine with 4,000 hosts (800 for the starved controllers), and the same seed down a column. The machine was short of CPU in the two first runs of `overload`, by about 170 core-seconds each, and by 55 in the third.
Each cell has the violations of Bounded wait, then the p99 of accepted changes and of refusals, in seconds.

| code | `overload --duration 27s` | `starved-controllers --duration 20s` | `rate-30000 --duration 15s` |
| --- | --- | --- | --- |
| before | 121,152; 37.4; 13.5 | 495; 6.4; 3.6 | 105,391; 26.2; 11.5 |
| the last four rows above (cb3430c) | 45,515; 21.0; 8.0 | 64; 4.9; 3.8 | 22,735; 13.4; 7.3 |
| and the first two (3ccc8b0) | 442; 5.2; 5.6 | 0; 1.3; 0.11 | 80; 4.4; 4.3 |
| and a limit of 250 ms, not 1 s, while CPU is short | 0; 2.7; 0.54 | 0; 1.3; 0.19 | 13; 3.4; 1.2 |

The third row also has others' work on the link. No lease was lost in any run. The shorter limit has a price: more tenants are refused that a round of 1 s would have served.

On separate machines a few accepted changes still took 14 to 23 s (2b6db89). They were sent as the flood began and got their versions as it ended, so we take them for writes in doubt that met 429 after 429.
A retry now says that it is in doubt, and is not refused on arrival (0fc8211).

## Two lanes

Every run in the last two rows but one broke Revocations never queue, which allows 250 ms from the request. Revocations went first only within a token. Between tenants they shared turns with grants, and could wait as long.
They now have a lane of their own (736d9f7), with its own fair shares. A revocation that other revocations would hold for over 100 ms is refused, since a standing queue serves no more of them.
Behind a slow log, an election or an outage they wait as before.

| turns of revocations to grants | at 15 times the peak on the simulated clock, with room for 11 |
| --- | --- |
| 3 to 1 | a light tenant's grant was refused |
| **2 to 1** | neither of these; accepted revocations' p99 was 150 ms |
| 1 to 1 | a light tenant's revocations took 129 ms, and two thirds more were refused |

The queue remembers no rates. So when the tenants that wait are more than the limit can serve once each, it refuses whoever comes, however light. That is the case at 15 times the peak.

## Where it stood

At f908339, one run each on the same machine. "Short" is how many core-seconds the virtual machine waited for its host.

| workload | short | refused | accepted: p99, max, s | refusals' p99, s | broken |
| --- | --- | --- | --- | --- | --- |
| `overload --duration 27s` | 126 | 64% | 2.9, 3.7 | 0.89 | Revocations never queue, once |
| `starved-controllers --duration 20s` | 0 | 36% | 1.9, 3.7 | 0.22 | Revocations never queue, 891 times |
| `hot-tenant --duration 24s` | 27 | 35% | 10.4, 12.0 | 0.20 | Bounded wait, 10,758 times; **129 healthy leases lost** |
| `outage-backlog` | 90 | 8% | | | Bounded wait, 24,916 times; Revocations never queue, 203 |
| `idle-to-burst` | 178 | **0.6%** | 0.25, 0.46 | 0.04 | nothing |
| `bulk-rules --duration 15s` | 99 | **1.3%** | 0.93, 2.2 | 0.03 | nothing |

- **Overload.** A controller answered 429 within 70 to 90 ms of reading the request, at p99. The rest was spent before that: the driver sent 0.65 s late at p99.
  On separate and slower machines Bounded wait still broke 3,693 times (0b2f91e), with accepted changes of up to 15 s. Since then a client drops no calls while it sees 429s (b3e0e46).
- **Starved controllers** take 400 ms over the median change, so a revocation cannot keep 250 ms. The wait for a processor is timed only once writes queue, so that a noisy machine is not taken for a full one.
- **The runaway** and the next largest tenants had about 4,600 changes a second admitted. Each counted the others' load as room, and the typical host's lag stayed at 48 ms while some hosts fell behind.
  A tenant whose line has stood for 200 ms now gets a sixteenth of the others' load, not half (03543f5). With three runaways on the simulated clock, others' p99 was 76 ms at a half, 53 at an eighth and 36 at a sixteenth.
  At 1,000 hosts it nearly trebled the refusals, and left small tenants' p99 at 185 ms against 181. **We did not run it at 4,000 hosts here.**
- **After the outage** writes waited 20 to 30 ms in the queue at the median, and the driver was 2.2 s late, so the backlog probably stood in the driver. At 400 hosts every promise held: recovery took 2.4 s, and no revocation was refused.
  A controller's start takes 1.3 s to load Kestrel's snapshot. Its second of silence now passes meanwhile (f908339).
- **30,000 changes a second** were not reached. With five controllers, the hosts and the driver on one machine, 9,000 to 13,000 a second were accepted (3ccc8b0 and the shorter limit), and the rest refused.
  The controllers then used 10 to 11 cores, of which HTTP had about two fifths, and the driver 6.

## What failed

- **Serving passed-over requests in every other turn** (15c5ae7, removed by 3ccc8b0). It was meant to end late refusals, and on the simulated clock it did: from 0.1 to 0.8% of refusals to none.
  But a runaway token's backlog is always old, so its tenant's revocations took 2 s and not 50 ms.
- **A budget for counting the hosts of waits that time out** (392902e). That count was 8% of a starved controller. It then became a scan of flat arrays, and the budget was removed.
- **"Late refusals come from revocations that pass grants."** With a steady log under 1% of refusals are late. They come when the log slows after a write was accepted, and at a flood's start.

## The window swung, and predictions with it

A log of the queue's state, four times a second, showed why accepted revocations were still late in `overload`. The window doubled with each commit until input waited for a processor, which shows several commits later,
and then fell to its floor: from 512 to 4 and back, every second. Each time that the line emptied, the next 100 ms of the flood passed for a burst. Those then waited up to 3 s behind a window of 4.

f89a65b made three changes together. For a second after it narrowed, the window grows slowly. A line that has lately refused keeps its measure of pace. And in such a line a revocation is refused on arrival at a forecast of 33 ms, or when it has waited 100.

| 12 s of 15 times the peak, one run each | accepted: p50 / p99, ms | refusals: p50 / p99 | a revocation's longest wait in the queue | late packets that strain excused |
| --- | --- | --- | --- | --- |
| 194064c | 462 / 2,536 | 192 / 686 | 2,927 | 1,017 |
| A draft of f89a65b | 154 / 1,153 | 11 / 264 | 194 | none |
| 1b84dd7, on a noisier machine | 216 / 1,779 | 58 / 430 | not logged | 3 |

About a fifth fewer changes are accepted in the flood. The rest of a refusal's time passes in the driver, which sends up to 340 ms late.

**How slowly to grow is a trade.** Four requests in each round trip was best here, but at [five times Kestrel](../measurements/five-times-kestrel.md#where-the-window-is-the-limit) it refused half of all changes, and a quarter in each commit refused 38%. 1b84dd7 has the quarter.

- A first rule took any commit of over 100 ms for an election, and let revocations wait. The window's own overshoot makes such commits. Only one that had little ahead of it now counts, or that of a huge change.
- We first left huge changes out of that. A review found that one tenant's revocations of 5,000 edits then got 7 to 22% of others' writes refused (mended in 6e4ae77).
  With commits of 50 ms as well, 18 of 3,500 still were, against 1 before.
- `starved-controllers` still has late revocations. With three controllers on one core a commit takes 100 ms even at 100 changes a second, since refusals and leases fill the core.

## A leader that keeps pausing

The outside audit paused a leader for 250 ms in every 275. It handed over after 5.0 s, 7.5 s or not at all, and put its commits at 43 ms. It counted its slowness in ticks, of which it had two in each round,
and on waking it read the newest probes, which were fresh. It now works out from its late ticks how long a message waits for it, and counts in time (f706e36).
On the simulated clock, pauses of 100 to 300 ms failed the 3 s before, and none from 100 to 500 ms does now. One pause of 200 ms moves nothing.

That new case failed once in the test of slow followers, with 105 ms against 99. The test took a simulated sync to be bounded, and it was not. Over 100 seeds a dead, a distant and a pausing
follower all gave a median of 60 ms for the slowest commit, and 85 to 95 at worst. The speed tests now bound a sync, and keep their limit.
