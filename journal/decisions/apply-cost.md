# What applying a change costs

This follows [the parallel apply](parallel-apply.md), whose figures are from before readers had frozen states.

## The problem

On separate machines at `kestrel-x5`, the applier was 65 to 80% busy, at 65 to 75 µs a change. A collection or a snapshot took it past 100%, and refusals followed. Every replica repeats that work, so added controllers cannot share it.

## The roofline

A change needs about 5 µs if its cache misses overlap fully. It took 39 in the replay below, and allocated 11.7 KB in 59 pieces, where it had once been 2.6 KB.
The profile is flat. The allocator is 16% of it, and no step of the state machine has 4% to itself. New memory is never in the cache, so its 180 lines cost about as much as all the look-ups do.

## What each change gains

We recorded a log of Kestrel's 120,000 VMs on 800 hosts: 111,622 changes, under a tenth of them creates and deletes, in the 2,789 runs in which a controller had applied them.
It was replayed through `Replica.Apply` and the history's queue. Each pair ran in turn or side by side on a busy machine, and ended in the same snapshot. Repeats differ by a fifth, so compare only within a row, and trust the bytes most.

| change | µs of the applier's CPU, before | after | bytes, before and after |
| --- | --- | --- | --- |
| Five small ones, below | 36.5, 41.1, 39.3 | 31.0, 31.2 | 11,724, 9,627 |
| Local ops are drafted in one buffer, and kept at their exact size | lost in the noise | | 9,646, 9,307 |
| `cow.Sorted` holds its tree by pointer, so a tenant's copy is smaller | 37.0, 34.0 | 31.6, 27.1 | 9,410, 9,214 |
| Keys and request ids are in flat tables | 31.5, 30.6 | 24.4, 26.0 | 9,215, 9,385 |

The five were not timed apart. These are their shares of the profile before.

| change | share |
| --- | --- |
| A change of memberships no longer words all of a VM's values twice, to find that none differs. | 3.9% |
| The applier looks keys up with no lock. The lock's fence had kept those misses from overlapping. | 3.3% |
| The history's queue points to records, where it copied them. | 2.9%, and 10% of the bytes |
| Edits with no local ops share one empty `Local`. | 2.3%, and 4% of the bytes |
| `cow.GetEach` takes a run's look-ups down their tries together, and a generation copies a bucket only once. | part of the 10% that reads ahead |

## In whole controllers

Commit e50a99ee ran in turn with a copy that lacked those changes, and in which each read still took the log's lock. That was Kestrel's fleet with 500 real hosts, three controllers and three new seeds, on one quiet machine of 32 cores, with 5 or 6 s for each row.
**All six runs were inconclusive,** since the bench's own parts stalled for 7 to 12 s of each. They compare designs, and are no figures of the product.

| a second | goal | p99 in ms, without | with | cores, with | shares of the applier, handlers and lanes |
| --- | --- | --- | --- | --- | --- |
| 2,000 changes | 35, on 3 cores | 80, 35, 36 | 40, 44, 52 | 6.7 to 7.0 | 7%, 7%, 35% |
| and 500 VMs replaced | 60 | 191, 187, 121 | 180, 154, 131 | 9.4 to 9.7 | 10%, 10%, 33% |
| 2,000 changes and 25,000 reads | 25 for an object | 3,924, 124, 209 | 121, 291, 183 | 12.4 | 3%, 38%, 15% |
| 10,000 changes | 100 | 2,140, 195, 208 | 201, 255, 182 | 12.0 | 13%, 15%, 31% |
| 20,000 changes | 250 | 2,499, 2,028, 2,051 | 1,121, 1,364, 678 | 13.4 | 19%, 21%, 19% |
| of those, refused | none | 13%, 5.6%, 13% | 3.9%, 3.6%, 0.1% | | |

So the changes show only where the applier is the limit, and every goal of the table is missed.

- **At 20,000** each applier is still 83% busy, at 43 µs a change.
- **At the peak** appliers and handlers take one core together, so 3 cores are out of their reach. The lanes alone take 2.4.
- **Under the reads** the driver sent 59 to 168 ms late at p99, though the median read took 11 to 18 ms. A read costs the controllers 220 µs, pages included. One run here, and one of [the earlier three](../measurements/request-cost.md) with the library's server, collapsed for seconds. Both were the machine's first, and the cause was not found.
- **Hosts had 11 cores,** to leave more for the driver. With the usual 14, the code from before these changes gave 26 to 33 ms at the peak, 105 to 144 with the VMs replaced, and 106 and 168 at 10,000. So those rows likely measure the hosts' cores.

## Memory over half an hour

A cluster of 80 hosts ran for 30 minutes at 1,400 changes a second, 400 of them creates and deletes, before any of these changes. One controller's live heap was 166, 218, 227, 228, 245 and 255 MB at 5, 10, 15, 20, 25 and 29 minutes.
Idempotency keys were the largest part of it, and of its growth. That run shared four cores with other work and broke Bounded wait, so it says nothing of times.

Keys are also what grows with the rate. `BenchmarkHalfAnHourOfKeys` plays 20,000 a second from 100,000 tenants, and each lasts 181 s.

| their index | live MB at 3 minutes | 5 | 10 | 15 | 20 | 25 | 30 | µs a key |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Built-in maps | 418 | 585 | 638 | 747 | 898 | 904 | 907 | 6.9 |
| `flat.Wide`, up to 94% full | 413 | 522 | 604 | 629 | 657 | 675 | 681 | 5.6 |
| **`flat.Wide`, up to 75% full** | 448 | 586 | 641 | 735 | 747 | 752 | 755 | 4.5 |

A deleted key leaves a mark in a built-in map, and we take those for the cause of its late growth. The fuller flat table made the replay slower than the maps had, since an insert moves the rest of its run.
What still rises in the first quarter of an hour is, by the code, the 16 older keys that each tenant keeps. No whole cluster has run for 30 minutes at these rates.

## Tried, with no gain

- **Profile-guided optimization,** from five real controllers' profiles: 28.3, 26.7 and 30.8 µs, against 27.2, 26.8 and 29.7. It removes no cache miss, and the build took three minutes of CPU.
- **Decoding a snapshot ahead of its loader, and indexing VMs tenant by tenant.** A region's load took 7.0 and 7.9 s, against 7.3 and 7.8.

## What is left

A change still costs five times the roofline. Its 9 KB are spread over some forty places, and the largest are the copied paths of seven maps, the tenant's copy and the history's records.
A map that kept a short chain of versions for each key would copy no path, but must know its oldest reader, which a frozen state does not tell.
The collector marks 6.6 million objects at `kestrel-x5`, and no kind is over a tenth of them. To shorten a collection much, VMs and their indexes would have to be packed with no pointers, as hosts' tables are.
