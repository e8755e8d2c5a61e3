# Where a region's time goes

Each run is the whole `region`: 12,000 real packed hosts, 600,000 VMs, and each second 5,000 changes, 1,000 replaced VMs and 25,000 reads.
The figures are of its first phase, 30 s at the steady rate, from `palisade-lab bench --time-spent` on [several machines](../../docs/contributing/lab.md#on-several-machines).
`zone_rtt_ms` is taken out of the workload, since the machines' own network is slower than that.

Hosts note when they take in one change in 128. A *wide* change reaches 100 hosts or more, and a *narrow* one fewer. Times count from when a change was due, and are the typical one and the slowest 1% (p50 / p99), in ms.
The machines' shares are their kernels' own counters. Round trips are ICMP echoes from each controller to a machine of hosts, 25 a second, during the phases.

## Before the redesign

This is a3703609, with seed 20101, in one run. Five controllers, the driver and two readers had 8 cores each, and 25 machines of 7 cores held the hosts, in six processes each. All were virtual machines on shared hardware.

| | wide | narrow |
| --- | --- | --- |
| **The limit** for a revocation; a swap | 29; 43 | 20; 25 |
| **Confirmed** | **658 / 2,600** | **343 / 2,636** |
| Committed, and at the first host | 54 / 709 | 65 / 724 |
| At half of its hosts | 90 / 737 | 88 / 742 |
| At 90% | 157 / 786 | 140 / 904 |
| At the last | 393 / 1,876 | 180 / 1,097 |
| A swap's floor: at the first host | 571 / 2,077 | 295 / 2,079 |
| At half | 606 / 2,124 | 320 / 2,145 |
| At 90% | 653 / 2,321 | 368 / 2,190 |
| At the last | 1,007 / 2,847 | 403 / 2,221 |
| From the last host to the client's answer | 185 / 1,433 | 109 / 1,851 |
| Changes in the sample | 352 | 1,012 |

| share of the cores' time | computing | sending and receiving | on disk | taken by neighbours | waiting | MB/s sent by each |
| --- | --- | --- | --- | --- | --- | --- |
| Controllers | 48% | 21% | 1% | 6% | 24% | 53 |
| Hosts | 19% | 16% | 0% | 22% | 43% | 30 |
| The driver | 30% | 26% | 0% | 23% | 21% | 10 |

| what a change waited for, mean ms | the log's queue | its commit | the first barrier | the second |
| --- | --- | --- | --- | --- |
| All that ended within 1 s | 31 | 53 | 212 | 85 |
| The slowest 1% of those | 772 | 80 | 397 | 150 |

| why a wide change's last host was last | changes |
| --- | --- |
| A slower machine: its worker could not run for half of the tail | 325 |
| Waiting for others: its whole rack was in the last tenth | 20 |
| It came after its own rack, as when a datagram is lost | 7 |
| More work: it also loaded a tenant | 0 |

**How the limit is counted.** A confirmation that survives a failover needs eight crossings of the network: to the leader, two for the commit, to the hosts and back, two to commit the floor, and the answer. A swap needs two more, for its floor's round.
Under load a round trip took 4.7 ms at the median, and a synced write 0.5 ms. That gives 20 and 25 ms. A wide round waits for the slowest of 25 machines, whose round trip took about 14 ms, which adds 9 ms to each round.
The limit leaves out the relay in each rack, the voters' check of each result, and all computing. The product makes 15 and 24 crossings.

**What it shows.** The typical change took 15 to 20 times the limit, for three reasons.

1. **The controllers are busy.** Their machines were three quarters full. A change needed 54 ms to reach its first host, and 109 to 185 more from its last host to the client, where the network needs 10 for each. The slowest 1% queued for the log. So each request, command and report must cost less.
2. **The tail is a slower machine.** From 90% to the last host took 236 ms. One machine, which lost three quarters of its busy time to neighbours, held the last host of 255 of the 352 wide changes. No design can move or repeat that work, since only that host can stop its own packets. The rig must choose its machines, and hosts must have less to do.
3. **Rounds are slow to finish.** From the first host to 90% took 103 ms, against about 20 for the network and the spacing of racks. The hosts' machines lost 22% of their time to neighbours, so this run cannot tell the senders' share from theirs.

Over all five phases, 4.5% of changes were refused. While the fleet loaded, 189 healthy hosts lost their leases, and 73 probes were lost in transit later. No packet was wrongly allowed, and no change was lost.
The readers could not keep up on their machines, so the run has no figure for reads, and the controllers served fewer than they were due.

## After pages, amendments and the renewals' own path

Four runs took turns on one set of machines, with seed 20102. All had 8 cores, and were the 33 of 46 that lost least time to neighbours in a trial. The rig was the mended one, whose readers kept up, so these runs bear the whole load of reads and the first did not.

| in the order of the runs | 1bef647d | 0.5.0 | 0ee845a5, with a log's window four times as wide | 9ed4b5fc |
| --- | --- | --- | --- | --- |
| Taken by neighbours, of controllers and of hosts | 8%, 15% | 7%, 6% | 0%, 4% | not read |
| Refused in the steady 30 s | 8.7% | 16.7% | none | 0.1% |
| p50 of each 5 s of those, ms | 218 to 871 | 278 to 1,539 | 119 to 212 | 118 to 369 |
| p99 of each 5 s, ms | 2,941 to 7,649 | 2,196 to 8,017 | 366 to 2,290 | 337 to 4,867 |
| Refused in the burst and the 10 s after it | 26,886 | 17,657 | 236 | 4,359 |
| Refused in all phases | 17% | 22% | 7.4% | not read |
| A read: p50 / p99, ms | 119 / 1,009 | 172 / 1,638 | 46 / 440 | not read |
| Controllers' cores, and the largest's GB | 21.8, 11.6 | 22.2, 11.9 | 21.5, 5.2 | not read |

1bef647d lacks the windows' pages and the collector's new target, which the last two have. The last run's machines were given back 10 s before its end by mistake, so it has only its running figures, and no verdict.
The other three lost no lease, probe or change, and wrongly allowed no packet. All were inconclusive about time. **These runs cannot tell how much of the gain is the code's**, since neighbours took far less in the third than in the first two.

The rest is of the third run, whose patch only multiplies `maxWindow` and `leastWindow` by four. A round trip took 3.7 ms under load, and about 11 ms to the slowest machine.

| | wide | narrow |
| --- | --- | --- |
| **The limit** for a revocation; a swap | 23; 34 | 16; 20 |
| **Confirmed** | **155 / 2,513** | **137 / 1,592** |
| Committed, and at the first host | 35 / 2,403 | 43 / 1,445 |
| At half of its hosts | 51 / 2,419 | 52 / 1,447 |
| At 90% | 67 / 2,429 | 66 / 1,475 |
| At the last | 86 / 2,447 | 72 / 1,475 |
| A swap's floor: at the first host | 130 / 754 | 128 / 1,486 |
| At half | 148 / 767 | 140 / 1,486 |
| At 90% | 167 / 781 | 153 / 1,486 |
| At the last | 192 / 849 | 157 / 1,486 |
| From the last host to the client's answer | 49 / 296 | 48 / 293 |
| Changes in the sample | 345 | 1,041 |

| share of the cores' time | computing | sending and receiving | on disk | taken by neighbours | waiting | MB/s sent by each |
| --- | --- | --- | --- | --- | --- | --- |
| Controllers | 48% | 25% | 1% | 0% | 25% | 62 |
| Hosts | 19% | 19% | 0% | 4% | 58% | 35 |
| The driver | 25% | 28% | 0% | 6% | 41% | 9 |

| what a change waited for, mean ms | to be read | the log's queue | its commit | the first barrier | the second |
| --- | --- | --- | --- | --- | --- |
| All | 2 | 36 | 46 | 67 | 45 |
| The slowest 1% | 7 | 1,269 | 91 | 127 | 119 |

| why a wide change's last host was last | changes |
| --- | --- |
| Waiting for others: its whole rack was in the last tenth | 270 |
| It came after its own rack | 40 |
| A slower machine | 35 |
| More work | 0 |

**What it shows.** The typical change now takes five to eight times the limit. The hosts' tail is 19 ms, and is mostly the order in which racks are sent to. Four things stand in the way.

1. **The slowest 1% queue for the log,** for seconds, and then spread as quickly as any. They come in spells, about 20 to 30 s into both of the last runs. What starts a spell was not traced. A snapshot is the first suspect.
2. **A commit takes 46 ms, where the network needs about 8,** and a change has two or three. The controllers' machines are three quarters full. In the first run the network's tunnel took over a core of each, handlers took 27% of the controllers' own time, lanes 13% and the applier 12%, which is 0.54 core.
   So the log's goroutines probably wait for cores that reads hold. That is inferred, and a trace of the scheduler should settle it.
3. **The log's window probably starves the applier.** A controller that is short of CPU narrows its window to 128 small writes. At a commit of 100 ms, five such pass 6,400 a second, which is about what the first two runs served, while the first's applier was half idle. The windows' sizes were not recorded. The wider window refused far less of the burst.
   It was not kept, since six of admission's tests then fail. Under a flood, the controllers' own commands and revocations wait longer. The window must follow the log's rate and delay, and not a constant.
4. **The job of 30,000 VMs** still has nearly all the refusals, and its backlog delays other tenants for 10 s.

## What the queue's spells and the commits wait for

The question for many machines: what starts a spell, and where do a commit's 46 ms go? One machine cannot bear the whole load, so it shows neither.

Each run had machines of its own, 33 of 8 cores, and is one run. Neighbours took different shares, so the columns differ by more than the code. The first three runs were profiled and traced, which the fourth was not.

| | 603c3592 | cab9fe83 | 4d38f63b | 255cd1e5 |
| --- | --- | --- | --- | --- |
| What it adds | | A window that follows the applier, strides, our own HTTP/2 server, no wait for new tenants | The applier's preferred thread; racks and clients leave a lagging follower | The library's HTTP/2 server again |
| Seed | 30101 | 30101 | 30102 | 30103 |
| Taken by neighbours, of controllers and of hosts | 1%, 9% | 8%, 7% | 4%, 21% | 4%, 15% |
| The steady 30 s: p50 / p99, ms | 263 / 1,345 | 135 / 1,454 | 139 / 587 | 166 / 844 |
| Refused in those | 22 | 822 | none | none |
| Mean ms in the log's queue | 61 | 34 | 0.6 | 0.7 |
| Mean ms for its commit | 71 | 42 | 24 | 34 |
| Mean ms in the first barrier, and the second | 100, 66 | 59, 35 | 83, 49 | 103, 60 |
| Refused in the burst and the 10 s after it | 5,994 | 1,003 | 38 | none |
| Refused during the job and after it | 28,520 | 20,792 | 15,392 | 16,601 |
| A read: p50 / p99, ms | 76 / 450 | 31 / 655 | 18 / 295 | 40 / 616 |
| Reads that failed, of 1.5 million | 72 | none | none | 1,511 |
| Controllers' cores, and the largest's GB | 21.1, 4.5 | 18.3, 5.1 | 18.5, 5.0 | 20.7, 5.0 |
| Healthy hosts that lost a lease, all while loading | 6 | none | none | none |

No run wrongly allowed a packet or lost a change. All were inconclusive about time.
We had guessed that reads made commits slow. The first build with no reads at all still took 61 ms for a commit, though neighbours took 12% of its controllers. [The causes](../decisions/commit-path.md) were long batches and an applier that waited for a core, and the spells were collections.

The rest is of the steady 30 s at 255cd1e5, the code that was kept. A round trip took 3.8 ms to the typical machine, and 12 to the slowest of the five that were probed.

| | wide | narrow |
| --- | --- | --- |
| **The limit** for a revocation; a swap | 24; 36 | 16; 20 |
| **Confirmed** | **228 / 943** | **149 / 653** |
| Committed, and at the first host | 31 / 215 | 37 / 215 |
| At half of its hosts | 50 / 238 | 49 / 228 |
| At 90% | 73 / 269 | 69 / 244 |
| At the last | 138 / 787 | 81 / 307 |
| A swap's floor: at the first host | 194 / 836 | 142 / 624 |
| At half | 220 / 867 | 154 / 642 |
| At 90% | 249 / 950 | 176 / 656 |
| At the last | 306 / 1,091 | 193 / 689 |
| From the last host to the client's answer | 57 / 435 | 47 / 355 |
| Changes in the sample | 340 | 1,029 |

| share of the cores' time | computing | sending and receiving | on disk | taken by neighbours | waiting | MB/s sent by each |
| --- | --- | --- | --- | --- | --- | --- |
| Controllers | 45% | 23% | 1% | 4% | 26% | 60 |
| Hosts | 17% | 17% | 0% | 15% | 51% | 34 |

| what a change waited for, mean ms | to be read | the log's queue | its commit | the first barrier | the second |
| --- | --- | --- | --- | --- | --- |
| All | 2 | 1 | 34 | 103 | 60 |
| The slowest 1% | 3 | 4 | 54 | 515 | 322 |

| why a wide change's last host was last | changes |
| --- | --- |
| A slower machine, and for 139 changes the same one | 191 |
| Waiting for others: its whole rack was in the last tenth | 138 |
| It came after its own rack | 11 |
| More work | 0 |

**What it shows.** The queue is gone, and the typical change takes seven to nine times the limit. These stand in the way now.

1. **The slowest 1% wait for a starved machine of hosts.** Only that host can stop its own packets, so no design moves that work. On these machines a figure near 100 ms cannot be shown: the best 33 of 50 lost 15% to neighbours.
2. **Each controller collects for about 0.4 s in every 8.5,** and its applier is then half as fast. One of five is collecting a fifth of the time, which sets the p99 of commits and of reads. It allocates 240 MB a second, and its 1.1 GB of live heap takes 1.5 core-seconds to mark.
3. **The controllers' machines are three quarters full,** and a third of that is the network's tunnel. A crossing between controllers then takes 4 ms, and not 2.
4. **The job** is spread over all 12,000 hosts, and each must load its tenant. Controllers then send 130 MB a second each, and the job is refused for credit. Placing a large tenant's VMs where it already is would need about a fifth of that.

## A zone is lost under a region's changes

This is one run of 255cd1e5 on the same machines, with seed 30104, `region`'s steady changes and no reads. The leader's zone was cut off from 5 to 20 s, and another zone, with two controllers, had no power from 42 to 50 s.
The driver's files were lost as the machines were given back, so these figures are from its printed summary.

| | goal | cut off | no power |
| --- | --- | --- | --- |
| The zone's 4,000 hosts are served again, s | 5; 10 | 4.3 | **11.1** |
| p99 of tenants with no VM there, while it was away, s | | 14.2 | 21.2 |
| The median change in the 15 s after its return | | 7.7 s | refused |

**The backlog never drained.** While the zone was away, about 6,000 changes a second were answered and 7,000 offered. In all 27% were refused, where 0.4.0 refused 2.7% under the same load, with longer between its faults.
From 55 s the rebooted hosts counted as healthy, and those that had no lease yet **dropped 16,294 allowed probes.** [The causes](../decisions/backlog.md) were found later. None was wrongly allowed, and no change was lost.

## The release, on separate machines

The questions for many machines: does a region's backlog now drain after a zone's loss, does [gathering](../decisions/gathering.md) let the job through, and how do 0.5.0 and 0.6.0 compare in turn? One machine cannot bear that load.
The answers are only in part, no, and better but far from the goal. Every run was inconclusive about time.

### The first 33 machines

Neighbours took more and more as the runs went on, so these do not tell the builds apart. Both builds have [the backlog's review](../decisions/backlog.md). The second also has gathering and [less garbage](../decisions/garbage.md).

| run, in order | taken from controllers, hosts | result |
| --- | --- | --- |
| `region`, second build, seed 40101 | 5%, 11% | The steady p50 / p99 was 132 / 486 ms. It refused 13,294, all from the job's start. |
| `region`, first build, seed 40101 | 8%, 17% | 234 / 1,216 ms; 33,216 refused |
| A zone is cut off, and later loses power; second build, seed 40102 | 17%, 16% | 37% refused; back in 3.8 and 12.5 s; 11,013 probes dropped |
| A zone is cut off; second build, seed 40104, profiled | 3 to 12%, 18% | 14% refused; back in 14.9 s; 10,200 probes dropped. It showed [the scheduler's lock](../decisions/backlog.md#the-lock-itself). |

### The second 33

These had older processors, without AVX-512. Neighbours took 1 to 3% of the controllers and 3 to 5% of the hosts. The new build is ac65cc3c8, and the old is c38107fe with [the mended bench](../decisions/region-on-one-machine.md).
The order was old, new, new, old, new, old, with [other runs](../decisions/floods.md#on-separate-machines) between them. The first new run was profiled.

| `region`, seeds 40201; 40202; 40203 | 0.6.0 | 0.5.0 |
| --- | --- | --- |
| Steady p50, ms | 254; 222; 187 | 264; 343; 203 |
| Steady p99 | 1,220; 1,017; 1,035 | 6,194; over 1% refused; 4,216 |
| Refused then | 0; 0; 0 | 1,363; 3,966; 62 |
| Refused in the burst and 10 s more | 1,282; 1,469; 4,998 | 5,081; 3,411; 7,692 |
| Refused from the job's start | 22,633; 18,901; 22,240 | 31,703; 29,638; 27,467 |
| Reads' p50 | 56; 47; 68 | 113; 120; 95 |
| Reads' p99 | 478; 432; 588 | 1,436; 1,212; 1,001 |
| Probes lost in transit | 0; 0; 0 | 10; 57; 492 |
| Seconds to load | 108; 124; 127 | 157; 144; 145 |

[The manual](../../docs/reference/scale.md) has the single runs of the zone's loss (seed 40204), `kestrel-x5` (40205) and `region-x2` (40206).

This is the steady 30 s of the new build's second run. Round trips were not measured again, so the limit is the one above.

| | wide | narrow |
| --- | --- | --- |
| **The limit** for a revocation; a swap | 24; 36 | 16; 20 |
| **Confirmed** | **317 / 1,081** | **169 / 941** |
| Committed, and at the first host | 39 / 574 | 45 / 444 |
| At half of its hosts | 56 / 591 | 54 / 484 |
| At 90% | 80 / 648 | 72 / 520 |
| At the last | 200 / 691 | 89 / 559 |
| A swap's floor: at the first host; at the last | 269 / 646; 415 / 1,007 | 167 / 856; 223 / 980 |
| From the last host to the client's answer | 76 / 619 | 62 / 544 |

| share of the cores' time | computing | sending and receiving | on disk | taken by neighbours | waiting |
| --- | --- | --- | --- | --- | --- |
| Controllers | 48% | 25% | 1% | 3% | 23% |
| Hosts | 20% | 19% | 0% | 5% | 56% |

A change waited on average 5 ms in the log's queue, 49 for its commit, 130 in the first barrier and 78 in the second. For 319 of 338 wide changes, the last host was on one machine, whose workers stalled.

### What stands in the way

1. **One slow machine of hosts sets the tail of nearly every wide change.** It takes 120 ms from 90% of the hosts to the last.
2. **The controllers are three quarters full, and their profile is flat.** Of their own 4.3 cores each, handlers take 25%, the HTTP/2 server's other goroutines 13%, lanes 15% and the applier 14%. Marking takes under 3%.
3. **The applier takes 0.6 of a core at the steady rate,** so a burst or a job fills it. With gathering, the job waits far more for the log's window than for credit.
4. **A commit is no quicker than in 0.5.0:** 49 ms against 47, in one run of each. It now waits until most voters have repeated its result.
