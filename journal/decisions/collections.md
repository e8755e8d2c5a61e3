# Keeping the collector out of the applier's way

This follows [the runs on separate machines](../measurements/separate-machines.md), and adds to [what applying a change costs](apply-cost.md).

*The extra room for a large heap is superseded by [pages](pages.md#the-collector).*

## The problem

There the slowest changes waited for the log while Go marked the heap, which each controller did for about 1 s in every 12. A wide barrier waits for every controller, so with five of them a third of the time was slow.
A region's controller had 2 GB live, in 13 million objects. It collected at 6 GB, on a machine of 32.

We had blamed the applier's help with marking. But the handlers gave most of that help, and the applier lost its time to write barriers: each pointer in a copied node of a trie costs a cache miss on its mark bit.
Of the garbage, 40% was the handlers' and 28% the applier's.

## The roofline

A controller marks for (time to mark) x (garbage a second) / (room for garbage) of the time. For collections to stay out of the p99, five controllers together must mark for under 1% of it.
By the figures below, that share should fall to a quarter of what it was, which is still about 10%. **So these changes can shorten the tail, and cannot remove it.** That needs a state with next to no pointers, or an applier that keeps up during a collection.

## What each change gains

Shares are of the profiles on separate machines, before the change. The small benchmarks ran on four cores of an overloaded machine, where repeats differed by a third, so trust only their bytes.

| change | its gain by itself |
| --- | --- |
| Past 800 MB live, the heap may grow to half of the spare memory, or 11 GB at most | With 2 GB live, the room for garbage is 8.8 GB in place of 4. It costs about 4 GB of each controller. Kestrel's size is not affected. |
| Ordered indexes of up to 64 entries are plain lists | `BenchmarkRegion` holds 1,243 MB in place of 1,292. A change allocates 2% more. |
| The ledger's and the feed's maps are flat, and the rules that admit a group are only counted | 1,150 MB in place of 1,243. No gain in time showed. |
| Answers use their text's and their rules' memory again | Those were 13% and 7% of a region's garbage. |
| The applier reads ahead for 16 commands at a time | In runs of 128, taken in turn in one process, a change took 11.8 µs. It took 13.1 with all read ahead at once, and 15.1 with none. |
| Hosts' reports and lists of VMs, deletions and aging keys are read ahead too | Not timed. Reports were a fifth of the step. Keys begin to age after three minutes, and were then a tenth of the applier. |
| A tenant's snapshot for hosts builds its table once, and not twice | Not timed. The second was a fifth of what pulls cost. |
| Encoding a table lists no rules anew | That was 3% of the garbage. |
| A lane reads each host's cipher ahead, and asks a sieve which tenants have changed | Those two cache misses were each a tenth of the lanes. **`BenchmarkRound` showed no gain:** 9.3 to 13.2 µs an update, against 8.1 to 11.4 before, where a quiet machine takes 2. |

## All but the last few, in whole controllers

These had `region`'s tenants and VMs on 6,000 hosts, nearly all stubs, and three controllers, on one machine of 32 cores. Each second brought 5,000 changes, 600 replaced VMs and 9,000 reads, for 30 s.
**All three runs were inconclusive,** since the bench's own parts stalled. In the second, the checker also found one change that broke Bounded wait. Its record was not kept, so the cause is not known.

| | before (712b7234) | after (bbdd02d3) | before, on another seed |
| --- | --- | --- | --- |
| Seconds that the cores waited for their host | 325 | 253 | 3 |
| Refused | 14,935 | none | none |
| p50 / p99, ms | 1,188 / 10,992 | 175 / 1,302 | 89 / 499 |
| Controllers' cores | 14.4 | 12.5 | 13.7 |
| The collector's CPU in the middle 15 s, s | 19.4 | none showed | 11.3 |
| One controller's live objects, millions | 12.8 | 8.9 | 11.4 |
| All that it had allocated, the load included, GB | 47 | 30 | 42 |
| The largest controller, GB | 7.7 | 11.9 | 8.3 |

So the counts fell by a quarter. The times follow the machine's neighbours more than the code, and the new code had no quiet run.

## A round is as long in every lane

Each lane used to rest 13 µs for each host. But racks are dealt to lanes 64 at a time, and to controllers by a hash, so one lane can have twice the hosts of another. A wide barrier waits for the longest round, and the shorter ones only add work.
A lane now scales its rest, so that its whole round takes as long as the mean lane's would. To deal racks one by one would wake more lanes in a small fleet, and would leave the hash's part of the unevenness.

A trial build switched between the rules every 4 or 5 s within a run, on Kestrel's fleet and 32 cores. Nothing was refused, and every promise held. These are the p99s of those phases, in ms.

| | a rest for each host | even rounds | the controllers' cores, with either |
| --- | --- | --- | --- |
| 4,000 real hosts at the peak, on a busy machine (seed 7501) | 58, 51, 60 | 56, 48, 52 | 5.7 to 6.3 |
| The same on a quiet one (7503) | 41, 41, 41 | 42, 41, 39 | 5.9 to 6.2 |
| 500 real hosts at the peak (7502) | 38 | 26 | 6.7 |
| and 500 VMs replaced a second | 75, 71 | 48, 71 | 9.0 to 9.2 |
| and 10,000 changes a second | 132, 81 | 63, 67 | 10.1 to 10.5 |

It gains where the controllers set the length of a round. With 4,000 real hosts on one machine the hosts' cores set it, and a rest of 18 µs changed nothing either.

## What failed, or was not built

| option | outcome |
| --- | --- |
| Go's older collector (`GOEXPERIMENT=nogreenteagc`), since over half of the marking was one miss on the new one's mark bits | A collection in `BenchmarkRegion` took 3.9 and 7.3 s, against 1.6 and 1.7. |
| Rarer snapshots, which are 6% of the garbage | Not built. At 250,000 commands between them, a restart already replays for about 10 s. |
| All controllers collecting at once | Not built. Barriers would be slow a fifth as often, but no quorum would be quick meanwhile. |
| VMs and their indexes with no pointers | Not built. VMs are 13% of the live heap and 4% of its objects, so it pays only if all the state follows. |

## Where each goal at scale is accounted for

| goal | its roofline | its profile, and what was tried |
| --- | --- | --- |
| The peak in 35 ms, on 3 cores | [About 25 ms](rounds.md#the-roofline), and [the lanes'](lanes.md#the-roofline) and [a write's](../measurements/write-path.md#the-roofline) cores | [Lanes](lanes.md#what-is-missed), [hosts](../measurements/host-apply.md), [requests](../measurements/request-cost.md), and above |
| 10,000 and 20,000 changes a second | [5 µs of the applier for each](apply-cost.md#the-roofline) | [The applier](apply-cost.md#in-whole-controllers), [in parallel](parallel-apply.md), and above |
| Churn in 60 ms | The peak's, since a create or a deletion concerns all its tenant's hosts, as a wide change does | [The applier](apply-cost.md#in-whole-controllers), and above |
| 50 times below OVN | That is 19 to 24 ms. The same run with packed hosts, which share their wake-ups, takes [11 to 16](../measurements/kernel-hosts.md). | [Beside OVN](kernel-filter.md#beside-ovn), [kernel hosts](../measurements/kernel-hosts.md) |
| `kestrel-x5` and `region` in 100 ms | [About 90 ms on that network](../measurements/separate-machines.md#what-limits-a-change) | That page, and this one |
| A read in 25 ms, and a page in 100 | Two round trips, and [25 µs of CPU](../measurements/request-cost.md#the-problem) | That page, and this one |
| A job of 30,000 VMs in 6 s | [At 80 to 110 µs a VM](placement.md#a-job-that-outruns-its-confirmations) it takes half of the applier, and the region's steady load takes the other half. | That page, and this one |
| 90% kept at twice the capacity | [Two thirds, if clients ignore holds](scheduler.md#past-capacity) | That page. [One machine could not offer the load](scheduler-under-faults.md#what-is-missed-and-why), so it has no profile at full size. |
| Nine controllers serve 1.5 times as much | [The log's own 22,000 to 24,000](../measurements/separate-machines.md#nine-controllers-against-three) | That page |
