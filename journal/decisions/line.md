# The log's window follows the applier's line

This supersedes what [the scheduler](scheduler.md) and [its sequel](scheduler-under-faults.md) say of the window, of a tenant's part and of holds. [docs/admission.md](../../docs/admission.md#the-window) has the design.

## The problem

In [a full region](../measurements/where-time-goes.md) writes queued for seconds while the applier was half idle. The window judged by a commit's whole time: 50 ms over the quickest was taken for a line.
But there a commit takes from 15 to over 100 ms with no line at all, as collections, snapshots and neighbours come and go. The window then fell to 32 or 128 writes, and grew back by a quarter in each round trip.

A tenant's part was 6,000 writes a second, less the *price* of what it had through other controllers. A wide tenant's price is seven times its cost to the log, so a job used that up at under 1,000 creates a second, and kept 16 places.

## The options

The times are from the model in `internal/controller/api/admission`, on a simulated clock.

| option | outcome |
| --- | --- |
| A window four times as wide | It helped the region, and failed six tests, since revocations then stood behind floods. |
| The measured rate times the least delay, as in BBR | Not built. Where the usual delay is five times the least for no reason of load, the window is too narrow, the measured rate falls with it, and only a probe can tell. |
| Narrow only while the line has stood for a whole trip, as in CoDel, and else double | It oscillated. Beside a job that did not fit, with commits of 60 ms, the line swung from 3 to 85 ms, and others' p99 was 148 ms. |
| **Steer by the line less the applier's idle time, with a gain that allows for the writer's share** | Others' p99 was 77 ms in that case, and 67 where the job fits. A spell of commits of 120 ms adds no queue. |

The line is measured where it forms, in the applier's queue. Every replica applies every command, so each sees the whole cluster's load there. Idle time is the same signal with the other sign: it says by how much the window can grow.
Priority needs no narrow window now. The line is about 25 ms long whatever the window's size, and the queue before it puts revocations first.

What the direct signal cannot see still needs the commit's time.

- **A line at a disk or a link.** The window narrows past 200 ms, as before, and a tenant's part past 100 ms over the quickest.
  **Wrong guess:** that the quickest may drift up while nothing waits. A runaway's draining line raised it, and another token then waited 260 to 335 ms in three runs of five.
- **Another controller's flood.** It narrowed an innocent controller to 32 writes, and a lone tenant there waited 6 s. A controller now keeps an eighth of what the others have, and a tenant 1,000 writes a second.

## One slow controller

The first full region with that window still queued its slowest 1% for 1.1 s. `--time-spent` showed why. Four appliers were idle for up to half of their time, and one, whose machine lost 17% to neighbours, for 0 to 5%.
Its line reached 490 ms, so it narrowed its window to 128. That cured nothing, since four fifths of its work comes through the others.

**Wrong guess:** that every replica sees the same line. A follower now measures its lag from the leader's beats, and leaves that much out. In the model, a lag of 200 ms had cost half of all writes a refusal, and now costs none.
Its answers also carry `Palisade-Lag-Ms`, and the Go client moves its reads and writes to the others. It leaves out only a minority, since the leader never lags itself and would get everything.
A 503 was not used, since programs with one endpoint would get it in every collection.

## Floods

At four times the capacity, 9,000 refusals a second reached the controllers in spite of holds. In a model of three controllers and 9,000 tenants, two thirds of the refusals had **no hold at all**.
A hold was given only if the cheapest possible write would be refused too. That one still fitted the tenant's share, and no real write did.

| change, each on top of the last | served, of the capacity |
| --- | --- |
| As it was | 46% |
| The hold is judged by a write of one edit to the same hosts, and late refusals have one | 67% |
| By the refused write itself, and for up to a second | 80% |
| It covers every kind, if every kind would be refused | 87% |
| For up to 2 s (not kept: it would outlast `Retry-After`, and keep revocations back after a flood) | 91% |

The first row varied from 46 to 63% with the hold's limit and kinds alone, so those gain little without the second.

All late refusals come from a flood's first second. Any queue of under 4,096 writes passed for a burst, and most of it was refused at its deadline.

| change | refused after over a second, at capacities of 8,100 and 2,100 a second |
| --- | --- |
| As it was | 3,034; 4,694 |
| That allowance is only for a log that a fault has slowed | 2,096; 1,507 |
| And a write waits only 250 ms while revocations are being refused | 687; 376 |

To look at waiting revocations each 50 ms, and not each 100, halved the refusals that took over 100 ms. It also refused revocations that would have been served, and some that a slow controller should have sent on, so it was dropped.
