# Five times Kestrel, and faults on real machines

[docs/reference/scale.md](../../docs/reference/scale.md) has the machines and the final figures. This is how they came about. The first attempt's runs are of seed 1 unless
they say otherwise, and a share of a core comes from a CPU profile of 20 or 30 s.

## The runs at 20,000 hosts

| run | controllers | what was new | changes a second | result |
| --- | --- | --- | --- | --- |
| 1 | 10 | | 10,000 | Collapsed at once: about 2,000 answered a second, 324,000 waiting after 40 s. |
| 2 | 16 | Huge pages; 28 workers in place of 84 | 2,000, then 5,000 | p50 210 ms; collapsed at 5,000. |
| 3 | 16 | Reaches, flat scans, resting links | 2,000, 5,000, 10,000 for 10 s | p99 474, 1,286, 1,572 ms. Every promise held. |
| 4 | 16 | Timers; gaps of 60 and 45 ms | 5,000, then 10,000 | p50 190 to 440 ms; collapsed at 10,000. |
| 5 | 16 | A leader with no hosts; fewer entries and snapshots | 10,000 | p50 about 240 ms for 30 s, then collapsed for good. |
| 6 | 16 | Cheap progress; senders pass the queue | 10,000 | No collapse, but p50 2 to 3 s throughout. |
| 7 | 21 | A lagging replica sheds hosts | 10,000 | p50 176, p99 2,571 ms. **128 healthy leases lost**, 524 packets wrongly denied, 29 changes over the bounded wait. |
| 8 | 21 | A late replica sends all its hosts away | 10,000 | p50 167, p99 1,001 ms. Held. |
| 9 | 21 | A follower killed from 60 to 90 s | 10,000 | p99 19 s. **Collapsed from 85 s**; no lease lost. |
| 10 | 21 | Seed 2 | 10,000 | p50 219, p99 2,768 ms. **175 changes over the bounded wait.** |
| 11 | 21 | Seed 3 | 10,000 | p50 218, p99 1,080 ms. **4 healthy leases lost** during the first load; we did not find why. |
| 12 | 21 | Run 9 at half the rate | 5,000 | p50 181, p99 598, slowest 1,475 ms. **8 healthy leases lost**, again in the first load. |

Runs 1, 2 and 4 to 6 were stopped before the check. Two more were stopped early, to take a newer build.

### The machines (run 1)

The profiles showed seconds in `memmove` and in one-line accessors of the allocator. That was the first touch of memory: 8 GB took 19 s on
these virtual machines. We turned huge pages on. The driver's tunnel was full too, and probes' orders cost a message to each worker every 5 ms, so we
used fewer workers.

### One leader was the limit (run 2)

`Step` and `Apply` exclude each other, and on the leader they added up to 96% of the time:

| share of a core, on the leader | run 2 (under 5,000 a second) | run 3 (5,000) | run 7 (10,000) |
| --- | --- | --- | --- |
| Hearing acknowledgements | 42% | 18% | 18% |
| Planning | 22% | 5% | 10% |
| Applying commands | 32% | 35% | 50% |

An acknowledgement cost a map, a host, a slice and a session: all cache misses. We weighed three ways to gather them, and built the last.

- *The least version for each tenant.* Apart from the five largest, the mean tenant has about ten VMs, so one host or none on
  each of 20 replicas: nothing to gather. And the leader must know that the replicas' sets of hosts cover the tenant's, while hosts move.
- *One mark for each replica.* One slow host would hold up tenants that it does not have. With a list of exceptions it is as long as before.
- *A Reach: a host and a version.* The serving replica does the work on sessions, tokens and loads. The result names no replica, so a move
  cannot make it false. Renewals, loads, witnesses and hosts with a fenced session still go whole.

We expected a Reach to cost 20 ns. It costs over 200 here, so the leader's work is smaller but still linear. The first way would suit the largest
tenants, but the same acknowledgements are needed for the small ones.

Two scans went with it. One host that was loading any tenant sent the leader through the sessions of every member of every tenant. And each
change of a large tenant touched all its links, 17% of a core on every replica, although nearly all were already due. That is 6% now.

### The leader queued behind its own hosts (run 4)

Timers showed a commit taking 23 to 34 ms on the leader and 40 to 60 ms at a follower. A grant behind a revocation needs three. We guessed
that fewer updates would help, but gaps of 60 and 45 ms gave the same p50 as 35 ms had. Three changes together brought the commit to 15 ms at twice the
rate, and we did not measure them apart: the leader sheds its hosts, entries are 2 ms apart for each five members, and a snapshot (240 MB) waits for one command for each 500
bytes of the last. The price of that is a longer replay after a restart.

### Asking for progress fed the backlog (run 5)

A wait that passes 1 s is answered with its progress, and asked again. `Progress` sorted all of a tenant's late hosts, up to 15,000, under the state's lock: 21% of
a core, beside about 65% for applying. So one bad second never ended. One dead host would have done the same. It now reads one flat array and keeps 20 hosts.
Senders also queued behind hundreds of requests for that lock, and now pass them.

### One slow machine (runs 6 and 7)

One of 16 replicas applied the log 1.5 s late, and nearly every tenant had a host on it. Balancing counted only hosts, and a replica whose read timed out skipped its round,
so the slowest was the one that never shed any.

The first fix shed an eighth of the hosts each round, at 50 ms over twice a peer's lag. Seven of the 18 replicas that we looked at had emptied themselves, and the rest had full tunnels.
It was also too slow for a real stall. The leader's log shows hosts fenced in waves 3 s apart, some of them twice. We read that as a late replica: an agent stays while updates
still come, joins again through the same replica, and is fenced again before its first renewal. A host that had been there under 5 s could not be moved at all. Now a
replica that is 600 ms late sends every host away. The same seed then held, through a stall at the same second.

That leaves a replica that freezes whole. It can send no one away, and with 20 replicas it serves 5% of the hosts, just where the leader stops suspecting itself. We did not try that at this size.

### What is left (runs 8 to 12)

Every run has a bad stretch near 45 s and a worse one near 90 s, which is the spacing of snapshots. All replicas save at once, and the first write to a tenant afterwards copies it. We
did not profile those seconds alone, so that cause is an inference. In run 9 the killed replica came back during such a stretch, and the backlog never cleared. Two things still feed a backlog: every
waiter of a tenant is tested after each of its commands (7% of a core in run 5), and waiting clients ask again each second, which filled the driver's tunnel in run 5. None of this was fixed in 0.1.0.

Nor were the leases lost in the first load. Both times they went about 50 s before its end, and run 7's log shows some dozens of hosts fenced at a like point. The bench then has 672 tenants being
created at once, the five largest among them. We suspect hosts that were fenced for being slow over those tenants, and then again before their first renewal.

## The second attempt at 20,000 hosts

These runs have the [event loops](../decisions/event-loops.md), cheaper [snapshots](../decisions/store.md) and [summonses](../decisions/summons.md). Each lasted 45 to 60 s at 10,000 changes a second, on its own seed, and had 36 four-core machines for hosts.
No run lost a lease, in the first load or after. Profiles had hidden what matters here, which is the worst second of the worst replica. So a scratch build logged, each second, every replica's hosts and its slowest read, apply, capture and sync.

| run | controllers | what was new | p50/p99 ms |
| --- | --- | --- | --- |
| 13, 14, 15 | 19, of which 14 had four cores | | 194/1,414; 172/1,517; 149/608 |
| 16 | the same | Hosts are evened out in seconds (7b0859d); replicas without a vote save more rarely | 107/503 |
| 17 | the same | Palisade at a lower priority than the tunnel | 100/397 |
| 18 | 17, all with eight cores | | 122/348 |
| 19, 20 | the same | Other gaps ([pacing.md](../decisions/pacing.md#how-far-a-gap-should-widen)) | 111/270; 92/250 |
| 21 | the same | A replica killed, 120 s | 99/268; slowest 1,431 |

- **The leader still served hosts.** The rule that it sheds them was right, and had not taken effect. Replicas that were late while 20,000 hosts joined had sent theirs to it, 3,046 in all. It then shed 32 a second at best, and 10 in fact,
  since many had once been sent to a busy replica and ignored moves for ten minutes. After 100 s it had 1,146. A commit took 15 ms with them, and 8 to 10 without.
- **Collections were the spikes.** Nearly every second in which a replica applied for over 60 ms was one in which it collected, and nearly all were on four cores. With 19 replicas that is one every two seconds. Eight cores took most of it away.
- **Staggered snapshots hurt at this size.** A capture takes 20 ms, and over 100 in a collection, and with 19 replicas one was capturing every second. Those without a vote now save a quarter as often (c745b90; run 16 had an eighth).
- **Trimming the streams' history** held every replica's lock for 15 to 40 ms, all in the same second. It now goes 64 tenants at a time (21df20f).
- **A minute's penalty for lagging** left a third of the replicas empty after the first load, and the rest with tunnels at 80 to 100%. It is now 20 s.

We had guessed that applying the log would be the limit again. It was 22% of a core, against 55% before, on these machines.

## Kestrel's peak

| run | p50 | p99 | |
| --- | --- | --- | --- |
| 30 s, 8 machines for hosts | 64 ms | 159 ms | gap of 35 ms |
| 120 s, 6 machines | 78 | 195 | gap of 35 ms |
| seeds 1, 2, 3 | 91, 75, 68 | 196, 173, 156 | gap of 32 ms; the figures of 0.1.0 |

The machines differ more than the seeds: with no fault, this cluster's p50 over 5 s wandered between 55 and 105 ms. A grant behind a revocation takes up to
three gaps and three commits, so 100 ms leaves no room for hops of several milliseconds.

### Memory over time

`kestrel-peak` with 2,000 probes a second, and each controller's resident memory read every minute. The table gives the largest, in MiB.

| minute | 1 | 3 | 5 | 10 | 15 | 20 | 23 | 27 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `GOGC` 300 | 1,055 | 1,500 | 1,962 | 2,134 | 2,351 | 2,387 | 2,387 | |
| `GOGC` 200 | 778 | 1,245 | 1,548 | 1,732 | 1,827 | 1,838 | 1,893 | 1,946 |

The first run passed 2 GB in its seventh minute, and was stopped, unchecked, to try the second setting. That run enforced 3,254,839 changes, with a p99 of
158 ms, and every promise held. Its memory peaked at 1,968 MiB, but was not flat: it still rose by about 10 MiB a minute. Each tenant keeps its newest audit entries and receipts, and quiet
tenants fill theirs slowly, so it may level off. We did not run long enough to see, and took no heap profile.

## The runs of release 0.2.0

Before them, on machines of the same kind:

| build | workload | result |
| --- | --- | --- |
| 4c29b7e | `kestrel-x5`, seeds 71301 to 71303 | p99 237, 255 and 254 ms; p50 about 92; slowest 600, 1,331 and 1,315. 28.5 cores, 3.2 to 3.3 GB, about 605,000 updates a second. No lease lost. |
| 4c29b7e | a replica killed, seed 71304 | p99 244, slowest 829 ms. |
| 8bdf03c | `kestrel-peak` | p99 92 and 92 ms with 8 controllers (7.9 cores), and 108 with 3. |
| 8bdf03c | the same, with a gap of 35 ms in place of 32 | 103 and 102; 126 and 122. |

These are all the runs of 09a2131, in their order, which was fixed beforehand. Those with the same number ran side by side. Every promise held in each.

| | workload | controllers | seed | p50 | p99 | slowest | cores | MiB | updates a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | x5 | 21 | 670678494 | 86 | 226 | 1,029 | 27.5 | 3,277 | 611,000 |
| 2 | a replica killed | 21 | 16559783 | 92 | 256 | 480 | 27.3 | 3,558 | 605,000 |
| 3 | peak | 8 | 583819229 | 25 | 189 | 531 | 7.3 | 1,428 | 138,000 |
| 3 | peak | 8 | 1059953428 | 29 | 280 | 584 | 7.6 | 1,433 | 137,000 |
| 3 | peak | 3 | 89805959 | 49 | 213 | 626 | 3.8 | 1,617 | 135,000 |
| 4 | peak | 8 | 979508647 | 25 | 94 | 156 | 7.7 | 1,420 | 138,000 |
| 4 | peak | 3 | 304623730 | 47 | 111 | 159 | 3.7 | 1,428 | 135,000 |
| 4 | peak | 3 | 915007818 | 56 | 123 | 180 | 4.0 | 1,418 | 134,000 |
| 5 | x5 | 21 | 474151568 | 92 | 287 | 985 | 27.7 | 3,270 | 612,000 |
| 6 | x5 | 21 | 657976986 | 88 | 240 | 673 | 27.5 | 3,271 | 614,000 |
| 7 | a replica killed | 21 | 827461870 | 95 | 245 | 459 | 27.9 | 3,763 | 604,000 |
| 8 | a replica killed | 21 | 700315605 | 87 | 232 | 449 | 27.5 | 3,285 | 609,000 |
| 9 | x5, with the profiler | 21 | 277289676 | 87 | 246 | 511 | 28.4 | 3,257 | 611,000 |

Each machine logged its CPU time and TCP counters every second, to explain the stalls.

- **Round 3 began on a lossy network.** The machines counted 12,000 TCP timeouts in its first 25 s, the first load included, against 770 in round 4's. The three clusters shared no machine and
  started up to 7 s apart, yet recovered at about the same time. After their first 15 s, p99 over 5 s was 88 to 99 ms with 8 controllers, and 104 to 119 with 3. We did not find why the
  packets were lost; a run at 20,000 hosts had just ended. They count. Three more runs with 8 controllers, a number fixed beforehand, then had the network to themselves
  on new machines: seeds 391659628, 861765147 and 13593370 gave a p99 of 93, 93 and 95 ms, a slowest change of 126, 147 and 151, and 8.1 to 8.2 cores. The manual gives the median of all six.
- **The slowest changes of runs 1 and 6 came in the last instant, and are most likely the bench's.** Until then none had taken over 490 ms. At 120 s the workers' CPU time doubled, having been flat throughout.
  Each worker collects its garbage just before the phases, the profiled one did not collect in its 30 s, and Go forces a collection after two minutes without one. So all 72 would collect at once, each holding up
  280 hosts. We took no trace of the collector. The 1.3 s stalls at 4c29b7e may have been the same.
- **Run 5's came at 100 s**, when the driver and one controller each counted 52 TCP timeouts in one second.
- **The kills cost nothing that shows.** They cut off 950 to 1,020 hosts, and no change due in the next 30 s took over 400 ms. The replica came back by the leader's snapshot.
- **The first load still gets hosts fenced**: 9 to 176 in each run at 20,000 hosts. None lost its lease, and none was fenced after the load.

## Release 0.2.1

The controllers had hardly changed, so we expected the figures above again. Three sets of machines of the same kind gave much worse ones. Their round trip was twice as long, and the same work took a third to a half more CPU.
Each set's runs were fixed beforehand, but for 09a2131 on set A, which we added to tell the code from the machines. It was the machines.

| set, round trip | commit | workload | seed | p50 | p99 | slowest | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A, 2.8 ms | df28157 | x5 | 797649746, 295363464, 884981194 | 147, 145, 136 | 429, 439, 433 | 1,106, 1,083, 1,976 | 38 |
| | | a replica killed | 424539490, 714654222, 251252603 | 159, 148, 152 | 544, 550, 725 | 2,057, 1,924, 1,705 | 38 |
| | | x5, with the profiler | 690007198 | 154 | 459 | 2,304 | 37 |
| | 09a2131 | x5 | 1054061842 | 145 | 475 | 1,544 | 39 |
| B, 3.1 ms | 21818dd | x5 | **482249330**, 328969648, **164361087** | 556, 197, 299 | 29,619, 911, 11,293 | never, 2,180, 20,342 | 43 to 46 |
| | | a replica killed | 492586519, 934037689, 311802443 | 186, 228, 174 | 782, 1,122, 710 | 2,081, 2,074, 1,732 | 41 to 44 |
| | | x5, with the profiler | 874592996 | 154 | 470 | 1,664 | 40 |
| | | peak, 8 controllers | 596476914, 101053351, 1064403253 | 54, 54, 55 | 128, 128, 128 | 200, 253, 194 | 12 |
| | | peak, 3 controllers | 56562112, 526759832, 505152946 | 87, 89, 81 | 188, 192, 179 | 269, 262, 650 | 6 |
| | | the same for 30 minutes | 846521981 | 79 | 172 | 371 | 5.7 |
| C, 2.6 ms; hosts on 8 cores | 421971d | x5 | 442199343, 68945442, 46922399 | 121, 119, 134 | 364, 339, 428 | 939, 763, 907 | 36 to 38 |

**The two runs in bold broke bounded wait and no needless drop.** In the first, 7,179 changes were refused and 3,258 never answered. We suspected a slow controller, since two were losing a core each to their neighbours.
But in the second, every host that learned of a fence in the first 18 s was on one machine, which had 3 to 7% of its CPU idle. Its hosts were summoned, and two that we traced each gave up five connections in 1.3 s, which took more of that CPU.
They were fenced, joined again, and were fenced again, for about 25 s. In the first run five machines did the same.

So a summons assumes that the controller is at fault, and a starved host pays for that guess. A real host shares its cores with no other agent, but its guests could starve it likewise. Nothing was fixed.
Set C was to test the cause, and held; it also had other machines throughout, and set A had held on 4 cores, so it proves little.

## Release 0.2.2

[starved-hosts.md](starved-hosts.md) has what was done about those two runs. All of these ran on one set of machines, with hosts on 4 cores and a round trip of 3.4 ms. It had loaded the fleet in 71 s an hour before, with a p50 of 120 ms under 0.2.1.
By now its cores waited for the physical ones, and loading took 84 to 93 s. We had planned a run of 0.2.1 between these, and dropped it for time, so the slowdown is not proved to be the machines' alone. At 20,000 hosts 0.2.0 had given a p99 of 240 ms with a round trip of 1.5 ms, and 0.2.1 364 with hosts on 8 cores.

| commit | workload | seed | p50 | p99 | slowest | leases lost at the start |
| --- | --- | --- | --- | --- | --- | --- |
| 1683634 | x5, on the seeds that had broken | 482249330, 164361087 | 271, 238 | 1,766, 1,012 | 4,295, 1,895 | **105**, 0 |
| ac0121e | the first of those again | 482249330 | 260 | 1,383 | 2,786 | 0 |
| | x5 | 535046266, 521768075, 80342689 | 344, 241, 247 | 1,466, 984, 1,113 | 2,685, 2,331, 1,974 | 0, 0, **14** |
| | a replica killed | 516724779, 813576113, 436341374 | 270, 269, 211 | 1,210, 1,175, 747 | 1,914, 1,980, 1,636 | 0 |
| | x5, with the profiler | 114248915 | 214 | 750 | 1,658 | 0 |
| | peak, 8 controllers | 183327440, 271116837, 614052601 | 62, 58, 57 | 142, 136, 132 | 250, 256, 274 | 0 |
| | peak, 3 controllers | 973745400, 397536516, 866733664 | 96, 87, 84 | 202, 196, 185 | 401, 451, 397 | 0 |
| 2df1e39 | peak, 3 controllers | 721940963, 197089416, 994976358 | 95, 96, 87 | 201, 204, 190 | 488, 299, 286 | 0 |
| ac0121e | the same for 30 minutes | 675823171 | 89 | 223 | 855 | 0 |

None of the ten at 20,000 hosts collapsed, where two of seven had on machines about as slow.

## Release 0.2.3

All ran at 8fe41f9, one at a time, and all kept every promise. The round trip was 2.8 ms at the peak and 2.7 at 20,000 hosts, where loading took 72 to 79 s.

| workload | seed | p50 | p99 | slowest | hosts fenced |
| --- | --- | --- | --- | --- | --- |
| x5 | 891941647, 308340033, 461730355 | 205, 196, 193 | 692, 811, 811 | 1,685, 1,748, 1,681 | 43, 63, 35 |
| a replica killed | 951382670, 977015165, 315690495 | 220, 201, 155 | 814, 1,025, 630 | 1,964, 3,123, 1,520 | 97, 124, 160 |
| x5, with the profiler | 479309600 | 150 | 597 | 1,243 | 234 |
| peak, 8 controllers | 16668846, 880945465, 467812269 | 43, 42, 42 | 109, 107, 108 | 203, 253, 195 | |
| peak, 3 controllers | 674549130, 419174003, 532290523 | 73, 69, 68 | 158, 145, 143 | 292, 227, 235 | |
| the same for 30 minutes, on seven machines | 892873147 | 85 | 209 | 856 | |

Nothing in the release should change these times, and we ran no control, so we put the gain over 0.2.2 down to the machines. Over half of the fences were on two of the 36 machines for hosts, the two whose cores had waited longest for the physical ones.
A change waits for its slowest host, so those probably set p99 too. We did not test that by leaving them out.

The leader used 1.6 cores of its 8, and no goroutine of it a third of one. So one leader is not what holds p99 at three times its goal here.
In the long run two controllers had only 4 cores, nearly full. The largest process went from 1,470 MiB at 8 minutes to 1,481 at 30.

## Faults

The bench could not outlive a controller's machine. We thought of having its keeper call back after a power cut, but then the bench would be restarting
the controller, and could not replace one. An `outside` fault only marks a time, and the operator's own commands do the rest.

| run | faults | verdict | blind spot |
| --- | --- | --- | --- |
| 320 s | clocks, slow disks, loss, five partitions | held | 98 ms |
| 270 s | three power cuts, a full disk, a replaced machine | held | 23 ms |
| 150 s | a full disk | held | 14 ms |
| 300 s | nine faults, after the lag rules | **one healthy lease lost**, 74 packets denied | 19 ms |
| 300 s | the same nine, fixed, but begun 15 to 20 s late by our mistake | no lease lost; **2,782 changes over the bounded wait**, since the last power cut fell after its window | 20 ms |
| 300 s | the same nine, fixed, on time | held; one host was fenced under packet loss, and kept its lease | 25 ms |

- The first full disk tested nothing. It lasted 12 s, and the log had reserved more than that. The second lasted until the controller stopped.
- In the first run the faults came 6 s later than planned, and ended 1.5 s after their windows.
- One slow sample of a clock set the first run's blind spot. The bench now leaves out a sample when the longer gap costs less than its doubt.
- While the dead machine was away, p99 stayed at 2.5 s. Each of 64 clients spent a change on trying it every 2 s, which is 1.6% of them. The client now tries it in the background.
- The lost lease came from our own rule for lagging replicas. After two partitions in a row, p50 stayed near 500 ms for 20 s, and when all hosts were then cut off, one got no vouch, as a fenced
  host does. The power cuts had dropped the logs, so we ran the partitions again and counted: 0, 917 and 3,083 hosts on the three replicas. One that has lagged refused hosts for a minute, which
  sixteen can afford and three cannot. Now it refuses only if five peers take hosts. That second run fenced no one, and was stopped there, so the fence is an inference.

## What would break next, at 100,000 hosts

This is arithmetic on the profiles of the last run above, for 3 million VMs and 50,000 changes a second on 100 replicas. Shares are of one core.

| part | now | then | remedy |
| --- | --- | --- | --- |
| Applying the log | 22 to 43% of one goroutine, by the machine | 110 to 215% | **The first to break, at little over twice today's rate**, since the slowest replica sets the pace. Decoding a command could run beside it, but is under a tenth. Past that, tenants must be split between logs. |
| The leader's acknowledgements and plans | 9%, in turn with its 23% of applying | 160% together | Tenants' floors are independent, so each log's leader takes its own. Sessions, fences and pools need one more log that all follow. |
| Memory | 3.2 GiB a replica, of which 0.8 is live | 16 GiB | The same split. |
| The leader's traffic with its peers | 37%, spread over 20 peers | 185% by the peers alone, and the log that it sends is 25 times the bytes | Followers that pass the log on. |
| Snapshots | 11% on the leader | Five times the size, and of the replay after a restart | The same split. |
| Updates | 610,000 a second; 54% on each of 20 replicas | 3 million; the same share on each | Relays that hold only their hosts' tenants, and neither state nor log. |
| Sharing acknowledgements | up to 5% on each replica | 25%, over 10,000 connections | Share with the voters only. |
| The directory of hosts on every host | 20,000 entries | 100,000; all joining at once sends 10¹⁰ | Send a host only its tenants' hosts, and the roster only to witnesses. |

In 0.1.0 applying took 55% and the leader's acknowledgements and plans 28%, on the machines of that time.

The slowest replica matters more as well: with 100 of them, one is nearly always in a collection or a snapshot.
