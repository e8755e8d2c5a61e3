# The log's window follows the applier's line

This supersedes what [the scheduler](scheduler.md) and [its sequel](scheduler-under-faults.md) say of the window, of a tenant's part and of holds. [docs/design/admission.md](../../docs/design/admission.md#the-window) has the design.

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
- **One slow write.** A window at first fell at once to twice what was in use. One stale look at the line could so hold a lone tenant back for a second. Unused room now goes in proportion to the line.
- **Another controller's flood.** It narrowed an innocent controller to 32 writes, and a lone tenant there waited 6 s. A controller now keeps an eighth of what the others have, and a tenant 1,000 writes a second.

## One slow controller

The first full region with that window still queued its slowest 1% for 1.1 s. `--time-spent` showed why. Four appliers were idle for up to half of their time, and one, whose machine lost 17% to neighbours, for 0 to 5%.
Its line reached 490 ms, so it narrowed its window to 128. That cured nothing, since four fifths of its work comes through the others.

**Wrong guess:** that every replica sees the same line. A follower now measures its lag from the leader's beats, and leaves that much out. In the model, a lag of 200 ms had cost half of all writes a refusal, and now costs none.
Its answers also carry `Palisade-Lag-Ms`, and the Go client moves its reads and writes to the others. It leaves out only a minority, since the leader never lags itself and would get everything.
A 503 was not used, since programs with one endpoint would get it in every collection.

## In a full region

Each column is one run of `region` on 33 machines, with its own seed. Other changes landed between them, and neighbours took up to a fifth of the hosts' time, so only the queue's rows are the window's own.

| | 003a2f96, the old window | cab9fe83, the line | 5bf16a6e, and the lag |
| --- | --- | --- | --- |
| In the steady 30 s: the queue's mean, and that of the slowest 1%, ms | 61, 898 | 34, 1,133 | 0.6, 8.7 |
| Refused then | 22 | 822 | none |
| Refused in the burst and the 5 s after it | 1,453 | 913 | 38 |
| Refused from the job's start | 28,520 | 20,792 | 15,392 |
| Small tenants' p99 during the job, ms | not read | 7,799 | 1,147 |

## The job of 30,000 VMs

**The goal is missed:** about half of its creates are refused, and small tenants' p99 is 1.1 s where it was 0.4. Three causes were found, one behind the other.

1. Its part of the window was 16 writes, as above.
2. Once it got through, the leader's tracker stood still for seconds. For each create it looked at every host that was loading the tenant. `BenchmarkConfirmJob` has 1.6 ms a create for that, and 0.2 µs without.
3. It now waits mostly for credit, and rightly. Each create goes to all the tenant's hosts, and placement takes the tenant to all 12,000. That is about 300 million deliveries in 6 s.
   At the half that was served, controllers sent 132 MB/s each where they had sent 59, and the hosts' machines 97 where they had sent 34. Barriers took 357 ms, and the slowest applier was idle for 0 to 8% of its time.

So more credit would only delay others further. What is left is to make the job smaller. If placement preferred the 2,000 or so hosts that already hold the tenant, it would need a fifth of the deliveries and no loads.
That was not tried. It would put more of one tenant on each host, which is a change for users.

**Wrong guess:** that creates and deletes hold steady work back, now that they cost two edits of credit. In the 45 s before the job, writes waited for credit in one second of the second run, and in none of the third.

## A backlog

After an outage a busy tenant's revocations ended with the last grants, after 6 s. Its part of the window left them an eighth of the log, while others' grants took the rest.
That part no longer binds revocations while many tenants' ordinary writes wait. In the model they end after 1.5 s, and not 4.0.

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

On real controllers, the refusals that reached them fell from about 9,000 a second to 3,200. **Yet `flood-changes` served 71% of its best, where it had served 70%.** Those are single runs, and the second lost 330 core-seconds to its machine's host.
`flood-creates` served 94% in a run like it, and its slowest refusals took 3.1 s, before the last table's changes.

At eec126c0, on a quiet machine with another seed, `flood-changes` served 5,884 a second, or 97% of its best. **That ratio flatters it:** the best had fallen from 8,070 to 6,077, for a reason that was not traced, and a82901a4 had served 5,625.
Its refusals took 804 ms at p99, and it recovered in 0.8 s. `flood-creates` served 714 of 1,198, refused in 3.3 s at p99, and recovered in 3.5 s. So the goals are still missed.
In `flood-changes` the line was then nearly always zero while the path took 100 to 300 ms, so the window did not see that queue.

## Left as it is

`held-swaps` could be ended by letting swaps pass a swamped host, as revocations do. That host would then shed their tenant, which turns a delay into dropped packets.
`kestrel-peak --rate 10000` had a p99 of 185 ms in one run at a82901a4, of which the queue took 0.1 and the commit 13. The rest is in barriers, with the busiest worker at 0.97 of a core.
