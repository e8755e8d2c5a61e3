# One fair queue, and what stands before it

The queue replaced the gate and the throttle of [admission.md](admission.md). Those guessed what kind of overload they faced, by
thresholds tied to Kestrel's peak. The queue knows no peak: a window of work may be in flight, tenants and then tokens take turns by cost, and a write that would wait over 1 s is refused on arrival.

## Costs and the window

- A request costs 512, an edit 64, and eight bytes 1. Hosts cost as much again for each 600. These are round numbers from profiles, and were not fitted.
- The log's part counts until the write is applied, and the hosts' for their median lag. Both count from the write's start. When the hosts' part began only once it was applied,
  a whole window of wide changes started at once, and two busy tenants pushed every host into pulling (e73c242).
- Every write counts at least half a request for that lag, which includes the leader's. Before, a small tenant's write left the window as soon as a follower had applied it.
  On the simulated clock, with a leader at a third of the offered rate, accepted changes' p99 went from 29.7 to 3.3 s.
- The window shrinks while commits or hosts take over 200 ms, to 32 requests. It shrinks to 4 while input waits over 10 ms for a processor.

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

## What failed

- **Serving passed-over requests in every other turn** (15c5ae7, removed by 3ccc8b0). It was meant to end late refusals, and on the simulated clock it did: from 0.1 to 0.8% of refusals to none.
  But a runaway token's backlog is always old, so its tenant's revocations took 2 s and not 50 ms.
- **A budget for counting the hosts of waits that time out** (392902e). That count was 8% of a starved controller. It then became a scan of flat arrays, and the budget was removed.
- **"Late refusals come from revocations that pass grants."** With a steady log under 1% of refusals are late. They come when the log slows after a write was accepted, and at a flood's start.

## A leader that keeps pausing

The outside audit paused a leader for 250 ms in every 275. It handed over after 5.0 s, 7.5 s or not at all, and put its commits at 43 ms. It counted its slowness in ticks, of which it had two in each round,
and on waking it read the newest probes, which were fresh. It now works out from its late ticks how long a message waits for it, and counts in time (f706e36).
On the simulated clock, pauses of 100 to 300 ms failed the 3 s before, and none from 100 to 500 ms does now. One pause of 200 ms moves nothing.

That new case failed once in the test of slow followers, with 105 ms against 99. The test took a simulated sync to be bounded, and it was not. Over 100 seeds a dead, a distant and a pausing
follower all gave a median of 60 ms for the slowest commit, and 85 to 95 at worst. The speed tests now bound a sync, and keep their limit.
