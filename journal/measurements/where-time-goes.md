# Where a region's time goes

Each run is the whole `region`: 12,000 real packed hosts, 600,000 VMs, and each second 5,000 changes, 1,000 replaced VMs and 25,000 reads.
The figures are of its first phase, 30 s at the steady rate, from `palisade-lab bench --time-spent` on [several machines](../../docs/lab.md#on-several-machines).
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
