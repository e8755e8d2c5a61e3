# A backlog kept the log slow

This follows [the zone's return](zone-return.md) and [the window](line.md). [The manual](../../docs/design/admission.md#a-backlog-is-not-an-overload) has the design.

## The problem

[A region lost a zone twice](../../docs/reference/scale.md#a-region-loses-a-zone) on 33 machines, at 255cd1e5. The backlog of the first loss never drained, 27% of all changes were refused, and 16,294 allowed probes were dropped.
Each controller's metrics were kept for every second.

| in the seconds in which the queues grew | |
| --- | --- |
| What writes waited for | The window, nearly always. Credit and a tenant's part hardly figure. |
| The window | 100 to 300 writes, where it had been 512 |
| A write's path through the log | 150 to 1,100 ms, where it had been 18 |
| The appliers | Often idle for 50 to 85% of their time |
| Writes that waited | Up to 22,000 at one controller, whose metrics then often took over a second to fetch |

So the window did what it should for a slow log, and the question was why the log was slow with so little in it.
The first loss had a leader whose machine lost up to half of its time to neighbours. But the second had two sound leaders, and was the same.

## The cause

The scheduler looked at each waiting write ten times a second, under the lock that every write needs to enter and to leave.
Once a commit took over 100 ms, each look also asked whether this controller is outpaced, and **that took the lock of the log's core.** With 20,000 writes that is 180,000 times a second.
So a backlog slowed the log, and a slow log narrowed the window, which kept the backlog. The window could not tell, since a write's wait for the scheduler's lock counts as part of its path.

The second leader gave up its place in such a second, with commits of 557 ms. Its successor had to wait out the zone's leases again, which cost 5 s more. We take that for the same cause, but did not prove it.

The models had missed it because their clocks are simulated, and a lock costs nothing there.

| change | a second with 20,000 waiting takes the scheduler, ms | looks a second |
| --- | --- | --- |
| The core says at each tick whether it is outpaced, and the answer is read with no lock | 260 in a passing backlog; 600 in a lasting one | 180,000 |
| And past 2,048 waiting writes each is looked at more rarely, and shares are worked out more rarely | 60; 130 | 23,000 |

That is `BenchmarkBacklog`, once, on a busy machine. It has no core, so it cannot show the first row's gain.
A write's first look still comes after 100 ms, so a flood's refusals are no later. In a backlog of 20,000, one that must be refused after all can learn so up to a second later.

On one machine, p99 during a zone's return fell from 3.3 s to between 0.7 and 1.0. **A whole region still did not drain its backlog,** in two runs on machines whose controllers lost up to 17% to neighbours.

## The lock itself

The second of those runs traced one second of each of three controllers, twice. In one trace, requests waited 1,338 s in all for the scheduler's lock, so about 1,300 stood in line for it throughout. Another had 58 s, and four had under 3.
The scheduler's own work was under 3% of the profiles. But a Go mutex that anybody has waited 1 ms for is handed from waiter to waiter, and each must first get a processor. A write took it three times, the last while it still held its place in the window.

| option | outcome |
| --- | --- |
| Skip the first look while the lock is busy | Not built. That look is what makes a flood's refusals cheap, and a flood is when the lock is busy. |
| One goroutine owns the scheduler | Not built. Every write would pay for two wake-ups, even on an idle controller. |
| **Events go to an inbox, and whoever finds it unattended delivers them all** | An idle controller's write does the work itself, as before. A write that has ended does not wait at all. |

`BenchmarkCrowd` has 20,000 callers on four busy cores, whose other work allows 40,000 writes a second. In three runs in turn, the lock passed 18,600, 25,300 and 24,400, and the inbox 31,600, 30,900 and 30,700.

**Wrong guess:** that this was the whole cause. In most slow seconds one of the three surviving appliers was idle for under a tenth of its time, though it started only 1,500 to 2,200 writes. With two of five voters gone, every result waits for the slowest of the rest.

## The dropped probes were a late return

**Wrong guess:** that healthy hosts had lost their leases, since the first drops came at 55.146 s on many hosts within 3 ms, about when two controllers started again.
But leases run out over a whole second. That instant is 5 s after the fault's end, and from then on the bench counts a rebooted host as healthy, whether or not it has a lease.
About 2,300 of the 4,000 had none yet, and the last got theirs 5 s later. The checker found no lease that a healthy host had lost, and neither controller had yet finished its start.
The probes' own records were lost, so this rests on those times and counts, and on one machine's agents' log.

A controller's "caught up with the cluster" is of its log alone. It gets racks only once its applier keeps up, and grants come from the leader.

## What is left

- **A returning controller is still slow to catch up.** It replays about 20,000 commands a second while the log grows by 8,000. One began from a snapshot that was 250,000 commands old when it lost power, and was 320,000 behind.
  That is 27 s, after 4 s to load the snapshot. The leader's snapshot can be as old. More frequent ones would cost every controller all the time, so the lever is the cost of a command.
- **The applier has a fifth of its time to spare in a region.** From the replays' pace, a zone's write-off takes about 1.3 s of it, and its return about as much. Each so needs about 6 s to work off, if nothing else goes wrong.
