# A region, and 20,000 hosts, on separate machines

## The questions

One machine of 32 cores left these open, since its hosts, controllers and driver took each other's cores ([lanes.md](../decisions/lanes.md#what-is-missed)).

1. At 20,000 hosts, is the length of a round set by the hosts' cores, or by the controllers? That needs real packed hosts with cores to spare, which is about 100 cores.
2. What is the first limit of `region`, whose 25,000 reads a second need a machine for the driver and 8 cores for each controller?
3. Do nine controllers serve more than three, when each brings its own cores?
4. Does a zone's loss and return go as on one machine, when its power and its links are really cut?
5. Does it shorten the slowest barriers to hold back a busy rack's bundles, to pace a round's racks, or to send small tenants' changes in rounds?
6. Is the queue in a whole `region` the log's own, or that of a window that the scheduler narrows too far?
7. Once only witnesses are sent a zone's fences, and racks share their copies, does a region confirm changes within 8 s of a zone's loss, and serve its return in 15? If not, what is the next limit?
8. Does a loaded region's first start, in which racks share their copies, end any session when its hosts have cores to spare?
9. Did the work on garbage, the collector's pacing and the lanes since 68305568 bring `kestrel-x5` and `region` nearer their goals, on five controllers of 8 cores and 32 GB?
   Sets of machines differ twofold, so the old and new code must take turns on one set. Each of the two workloads gets a set of 26.
10. Where does a change's time go in a whole `region`, before and after each large change of 0.6? One machine cannot run it with real hosts. [where-time-goes.md](where-time-goes.md) has the answers.

## The machines

Each was a VM of 8 EPYC cores and 32 GB on shared hardware. Neighbours took 0 to 55% of one, and a cache miss cost 160 to 470 ns. We gave the controllers the quickest five.
The network is a tunnel in user space, which carries about 200 MB and 70,000 packets a second for each machine. Its round trip is 2 ms when idle, and 3 to 7 under load.

**No run was conclusive about time**: the checker found stalled machines in each. The same code's p50 differed twofold between sets of machines. So compare figures only within a row or a table.
No run that was checked wrongly allowed a packet or lost a change. [scale.md](../../docs/reference/scale.md) has the last figures.

## The lost probes

Many runs lost 29 to 300 allowed probes in transit, which breaks No needless drop. A report lists only the first ten. For two runs of `region` at about aed6d7c1, we compared those with each machine's counters, which were read every second.

| probes lost | the first ten were sent | that machine's interface dropped | the other 17 machines of hosts |
| --- | --- | --- | --- |
| 29 | from one machine, at 19.46 to 19.53 s | 1,185 packets at about 20 s, and none otherwise | dropped none |
| 210 | from one other machine, at 29.2, 31.9 and 41.9 s | 777 at about 30 s, 253 at 32 to 33 s and 2,485 at 43 s, and some in three other seconds | dropped none until 46 s |

No UDP socket overflowed in either run, and no filter reported that it had dropped those probes. So the senders' tunnels very likely lost them. We have not traced a single packet, and know nothing of those that the reports leave out.

## What limits a change

We guessed that the hosts' cores set the length of a round. That is so on one machine, where they are full at 2,000 changes a second, and a stub's update costs 18 µs.
Given 14 machines for its hosts, the same design (22167d6b) served 10,000 a second, and refused 0.8%:

| changes a second | 500 | 2,000 | 5,000 | 10,000 |
| --- | --- | --- | --- | --- |
| p50, ms | 63 | 65 | 109 | 131 |
| p99, ms | 182 | 167 | about 1,040 | about 550 |

**The roofline here is about 90 ms**, for a wide change with two barriers. Its three commits and two rounds cross the network about 18 times, which is 30 to 45 ms. Each barrier also waits out a round of 16 ms, and a rack's trip.
So a p99 of 100 ms leaves no room on this network for any pause.

| means at aed6d7c1, ms: all changes, and the slowest 1% | queue | commit | barrier | second barrier |
| --- | --- | --- | --- | --- |
| `kestrel-x5` | 9, 525 | 20, 45 | 62, 85 | 35, 52 |
| `region`, its first 30 s | 240, 3,608 | 49, 54 | 108, 170 | 56, 113 |

**The tail is the queue for the log.** At 10,000 a second the applier is 65 to 80% busy. Go's collector marks for about 1 s in every 12 on each controller, and a change then costs the applier 120 µs or more, against 35 at best.
About half of that excess was page faults, and 30% write barriers. A snapshot is also being written for 5 to 12 s in every 25.

| share of the controllers' CPU at aed6d7c1 | cores | lanes | appliers | handlers | steps |
| --- | --- | --- | --- | --- | --- |
| `kestrel-x5` | 16.9 | 34% | 16% | 10% | 9% |
| `region` | 21.4 | 15% | 13% | 28% | 6% |

In `region` each controller's machine is 5.4 to 6.3 cores busy, with its tunnel. With no reads, its steady load had a p50 of 165 ms and a p99 of 0.9 to 1.5 s. The same run with reads had 175 to 238 ms, and 1.6 to 2.8 s.
An earlier one had a p99 of 335 ms without the 1,000 creates a second, and 1 to 2 s with them.

## What each change gained

| change | its gain by itself |
| --- | --- |
| A link keeps its cipher's subkey | `BenchmarkRound`: 1,363 to 998 ns for each host |
| A rack has at most two bundles unanswered, and a slow one only one | In its test, a slow rack's lag fell from 876 ms to 16. In `kestrel-x5`, p50 was 99 and 93 ms, against 101 and 124 without. |
| Above 2,500 small barriers a second, small tenants' changes go in rounds | Their own updates had been over half of all datagrams. p50 was 96 and 80 ms, against 99 and 93. At Kestrel's peak it would take small tenants' p99 from 17 to 39 ms, and hence the threshold. |
| Racks are spaced evenly, at 13 µs a host | No gain in p50. With the row above and a round of 18 ms: 22% fewer updates, and a controller's round trip of 2.7 ms against 3.7. |
| A host pulls changes apart from snapshots | Loading the fleet had cost 3 to 273 healthy leases, as changes waited behind a snapshot. It cost none in the next runs, and [nine in a later one](#after-the-work-on-garbage). |
| A large heap's pages are made resident ahead of use | The slowest commit took 125 to 310 ms, against 350 to 500. Those were different machines, so this is weak evidence. |
| The driver does the same | It sent 2 ms late at p99, against 100 to 240. That gain is the bench's. |
| The tracker and the lanes read slots ahead, and a fruitless search for witnesses is not repeated | The leader's mean step fell from 2.7 to 1.1 ms. Not timed apart from the rest. |

Kestrel's peak on one machine had a p99 of 40 ms on 6.1 cores afterwards (aed6d7c1, seed 9120, every promise held).

## What gained nothing

| attempt | result |
| --- | --- |
| A rest after each whole round, in place of spacing | p50 was 124 and 125 ms, against 99 and 93. |
| 4 to 6 threads for a controller, or a higher priority | No clear change. We had wrongly guessed that the collector's idle workers took the applier's core. |
| A timer that keeps Go's poller awake | No clear change. |
| Two threads for each worker | No clear change. |
| A window that never narrows, or never below 128 | No clear change in `kestrel-x5`. With the first, `region` was worse: 8.9% refused and a p99 of 11.9 s, against 7.3% and 4.3 s on the same machines and seed. |

One body for a whole rack was not built. It saves the lanes' CPU, but the barriers of the slowest changes are only about 40 ms longer than the mean, and their queue 500 ms longer.

## Stubs on one machine

At 2,000 changes a second, `kestrel-x5` had a p99 of 270 to 320 ms, against 726 before. At 10,000 it collapsed, with the driver 5 s late. It would need about 15 cores for controllers, 2.5 for the driver and 14 for stubs, of 32.
That was a trial build, before the last changes. At aed6d7c1 neither it nor `region` ended within the 215 s that we allowed, so there is no later figure.

## Nine controllers against three

Kestrel's 4,000 hosts on 7 machines, at 98a43194, with 10 s at each rate and no reads. Seed 9115.

| changes a second | 14,000 | 18,000 | 22,000 | 26,000 | most served |
| --- | --- | --- | --- | --- | --- |
| Three: refused; p99, ms | 0.2%; 713 | 6.9%; 4,213 | 30%; 2,933 | 38%; 2,024 | 16,600 |
| Nine | none; 218 | none; 375 | 0.4%; 2,391 | 3.7%; 4,818 | 23,900 |

That is 1.4 times, but do not trust it. One of the three was a slow machine. In an earlier pair, at d5136b70, three refused nothing at 18,000 and served about 22,000, and nine about 20,000, while an overloaded reader disturbed them.
There the applier took 0.65 to 0.8 of a core with either number. Every controller applies every change, so we take 22,000 to 24,000 to be the log's own limit on these cores.

## A zone is lost

[large-zone.md](../decisions/large-zone.md) supersedes these two runs, and answers questions 7 and 8.

`region` ran at its steady rate, with no reads. The leader's zone had two controllers and 4,000 hosts. It was cut off for 20 s, and its controllers' machines lost their power and their unsynced writes.
The bench cut its hosts' power, since their machines hold the record. After their return the same zone was cut off for 20 s more, with its power on.

| | d5136b70, seed 9112 | with 984534d6's fix, seed 9114 |
| --- | --- | --- |
| A new leader | under 1 s | under 1 s |
| The zone's leases are written off | after 9 s | **after 26 s** |
| The cold return | 30 s | 30 s |
| Packets dropped after the 15 s that the return is allowed | 274,717 | 407,249 |
| The partition: changes flow again | after 6 s | after 11 s |
| Once it heals | Hosts were fenced again and again, and p50 was 4.8 s. | Fences for 2 s, and a p50 of 0.9 s. |
| Refused in 105 s | 9.4% | 23% |
| Wrongly allowed, lost changes, healthy leases lost | none | none |

The second run's machines were far busier: p50 was 480 ms before any fault, and one machine of hosts lost 55% of its time to neighbours.

- **The cold return was bound by the links.** The controllers sent 16 GB at about 550 MB a second.
- **The first run found a bug.** A host that had been cut off joined while it was still far behind, held up every barrier, and was fenced again. It also cost its rack the shared edits. It now catches up first.
- **The 26 s** have [a page of their own](../bugs/leases/zone-written-off-late.md). We had guessed that a witness was starved. In both runs the leader also handed over after 13 s, with commits of 570 ms.
- The controllers sent over 100 MB a second during the loss, which we put down to chases of the dead hosts.

## After the work on garbage

This answers question 9: **both workloads came nearer, and neither meets its goal.** [scale.md](../../docs/reference/scale.md) has the runs at 3d9add83. The older code ran `region` once, between the two new runs and on the same machines.

| `region` | 3d9add83, seed 9301 | 68305568, seed 9301 | 3d9add83, seed 9302 |
| --- | --- | --- | --- |
| Refused | 4.8% | 10.1% | 4.4% |
| p50 / p99, ms | 195 / 3,081 | 525 / 6,512 | 162 / 3,146 |
| The same in the first 30 s | 160 / 1,419 | 404 / 4,855 | 142 / 1,529 |
| Controllers' cores | 18.8 | 20.2 | 18.8 |
| The largest controller, GB | 11.9 | 7.9 | 11.8 |

Two controllers' interfaces dropped packets in the older code's first 30 s, which may overstate the gain. `kestrel-x5` has no such pair: its p99 fell from 536 ms to 292 and 370, but on other machines.

| means, ms: all changes, and the slowest 1% | queue | commit | barrier | second barrier | CPU of lanes, appliers and handlers |
| --- | --- | --- | --- | --- | --- |
| `kestrel-x5`, 9311 | 2, 153 | 15, 48 | 49, 101 | 28, 62 | 34%, 13%, 10% |
| `kestrel-x5`, 9312 | 5, 299 | 17, 62 | 55, 106 | 31, 67 | 33%, 13%, 9% |
| `region`'s first 30 s, 9301 | 32, 1,265 | 31, 50 | 91, 112 | 47, 63 | 16%, 12%, 25% |
| The same, 9302 | 45, 1,058 | 31, 74 | 76, 169 | 43, 97 | 17%, 12%, 25% |
| The same at 68305568 | 316, 3,776 | 56, 61 | 159, 266 | 75, 153 | 14%, 12%, 27% |
| The job, 9301 | 154, 1,069 | 50, 66 | 170, 180 | 75, 102 | |
| The job, 9302 | 259, 2,147 | 59, 52 | 190, 295 | 94, 266 | |

The roofline is still [about 90 ms](#what-limits-a-change). The next bottleneck of each miss:

- **`kestrel-x5`** has its median at the roofline. The queue is the largest part of its tail, but the slowest changes would take over 200 ms without it, so the barriers are next. In each run one controller sent under 10 MB a second, and the others 57 to 78.
- **`region`'s steady tail** is still the queue for the log. An applier averages under half a core, which suggests pauses more than its mean cost. We did not trace whether they are still the collector's.
- **The job** has over nine tenths of the refusals. By [the estimate](../decisions/collections.md#where-each-goal-at-scale-is-accounted-for), it and the steady load together need a whole applier.
- **Reads** miss at the median already. Handlers are the largest share of the CPU, and neighbours took up to 1.4 cores of a reader's machine, so part of that wait may be the bench's.
- **Three controllers** refused nothing at 22,000 changes a second, which supports the log's limit above, and not the 1.4 times.

With seed 9311, `kestrel-x5` cost nine healthy hosts their leases while it loaded: eight within 0.4 s, and one 28 s later. We have not found why.
Time and the budget for machines ran out before `kestrel-peak`, nine controllers and the third repeats.

## What to try next

1. Take the applier out of the collector's way: fewer pointers in the state, and less garbage from requests. [collections.md](../decisions/collections.md) goes part of that way.
2. Serve reads from controllers that take no writes and drive no racks.
3. Run on machines whose cores and network are their own.
