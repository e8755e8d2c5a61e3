# Getting 2,000 changes a second to 4,000 hosts

Every figure here is `kestrel-peak.json` with a shortened phase (10 to 25 s) on a 32-core VM that ran nothing else, unless it says otherwise.
Times are p50/p99 in ms for all changes. A row with one figure is one run. [docs/reference/performance.md](../../docs/reference/performance.md) has the final, full-length runs.

## The shape of the problem

The two largest tenants are on nearly every host and make 240 changes a second between them. Sent eagerly that is a million messages a second. With a gap
G between one host's updates it is 4,000/G, whatever the change rate. A grant behind a revocation takes two rounds, about one change in six is such a grant of a
paced tenant, and so p99 is 2G plus three commits plus the slowest of 4,000 round trips, twice. For 100 ms, G can be at most about 35 ms: 115,000 messages a
second, and as many acknowledgements.

We looked for a design with fewer. Waves in step instead of a clock for each host give the same two gaps at worst, and bursts. Waking only the hosts that a change
concerns does not help either: edits of the large groups alone are 40 a second and concern every host.

## What we guessed, and what it was

We guessed 20 µs of controller CPU for a message and its acknowledgement, from the early trials. It was about 35 µs on 8 cores and over 60 µs with 32 busy. The
profile is flat: every structure of a connection has left the caches by its next message. Huge pages gave a tenth (1,000 hosts on 8 cores: 17/87 to 15/82).

| step | result | cores: controllers, hosts |
| --- | --- | --- |
| a goroutine and a timer for each host, G = 30 | 129/367, 89/271, 108/315 | 11.0, 14.9 |
| four senders, and a lock whose writer never waits for a crowd | 96/260, 92/255, 98/280 | 10.4, 14.6 |
| flat tables, short frames, Raft rounds 2 ms apart, G = 35 | 61/182 | 10.8, 13.6 |

**The convoy.** On a shared machine the first version did not slow down, it collapsed: 47,000 changes waiting and 1,000 reconnects a second. Go's `RWMutex` admits every
waiting reader when the writer unlocks, so the next command waited until a thousand goroutines had been scheduled. Renewals then took over 1.2 s, agents went
to another controller, and each handshake took the write lock. Three things changed: few senders, a turnstile in front of the lock, and an agent stays with a controller that still sends it updates.

**Tables.** Applying edits was two fifths of the hosts' CPU, 3 µs an edit, nearly all of it cache misses in built-in maps. A table in one array makes a lookup one miss. It was not measured apart from the two changes beside it, and edits
were still two fifths of a later profile. Reading all of an update's memory ahead, so that the misses overlap (16e900e), was faster in 7 of 8 pairs of
`BenchmarkColdUpdate` on a busy machine, by a median of 20%. That is one core in twenty, and only when hosts are packed, so it was removed.

## The gap

Then the surprise. On the third row's code:

| G | all | small tenants | controllers' cores |
| --- | --- | --- | --- |
| 25 | 75/202 | 57/149 | 11.0 |
| 35 | 61/182 | 40/119 | 10.8 |
| 45 | 49/168 | 31/88 | 10.7 |
| 60 | 43/191 | 28/82 | 10.3 |

Less than half the messages saved 7% of the CPU. It was not going on messages. `vmstat` showed 100 to 150 runnable threads and 400,000 switches a second: three
controllers with 32 Ps each and 32 host processes, all spinning for work. That is the bench's doing, since real controllers do not share a machine with 4,000 hosts, so the
bench now gives each process a share of the cores.

| Ps: each controller; host processes | all | small tenants | cores: controllers, hosts |
| --- | --- | --- | --- |
| 6; 32 of 2 | 49/152 | 30/103 | 7.9, 15.5 |
| 32; 8 of 8 | 33/118 | 22/52 | 12.1, 12.1 |
| 4; 16 of 1, pinned | 26/147 | 15/101 | 7.6, 11.4 |
| 4; 4 of 4, pinned | 29/151 | 17/110 | 7.8, 10.3 |
| 4; 2 of 8, pinned | 21/142 | 14/108 | 7.3, 9.6 |
| 3; 8 of 2 | 47/224 | 23/186 | 6.8, 10.9 |
| 4; 4 of 4 | 37/188 | 19/147 | 8.3, 10.8 |
| 3; 2 of 7 | 35/178 | 19/142 | 6.8, 9.4 |

The last two runs also failed the bench's check, and we had not kept the reason. Both had taken over a minute to load, in processes of 10 to 19 GB; we did not use such large ones again.

**Collections.** Medians were now good and tails were not. Each controller collected every 4 s, for 100 ms, and most of that work was assists. A goroutine that allocates during a collection
must first scan 64 KB, `crypto/tls` allocates on every read, and a controller has 1,333 readers. So for a tenth of a second no acknowledgement got through. The controller now
runs with `GOGC=200`. We first took 300, which looked like 1.1 GB in short runs and passed 2 GB after seven minutes, as the audit trails filled. The runs that followed, at 300, were on a contended machine and prove little: 71/492 at G = 35, and 36/191 at G = 30 with a best five seconds of 27/95.

G is 32 ms. That is arithmetic more than measurement: two gaps and about 25 ms must fit in 100.

## Small tenants

A tenant on at most 100 hosts does not wait out the gap. At peak that adds about a fifth to the messages, and it is the difference between the two columns above.
At a fixed 2 ms it hurt where hosts were short of CPU: 50 nftables hosts on 8 shared cores had a p99 of 153 to 167 ms, and 94 to 112 at 20 ms. So the small gap is three of the host's own
round trips, from 2 ms up to G. Round trips grow when either end is saturated, and no constant has to know the hardware.

## Where 0.1.0 stood

Full-length runs beside the baseline gave a p99 of 103, 109 and 124 ms. Two later changes, both needed, can only have cost some of that: `GOGC` went from 300 to 200 to stay under
2 GB, and snapshots became more frequent so that a restart is quick ([store.md](store.md)). The three runs after them met a contended machine (313, 288 and 147 ms), so the cost is not known.
Pinning each process to cores of its own was tried once more, on a noisy machine, and was worse (527 ms against 164).

What we meant to try next, in order. [admission.md](admission.md), [store.md](store.md) and [event-loops.md](event-loops.md) tell what came of each.

1. **Overload.** At 20,000 changes a second nothing is refused quickly, since admission watches only the time to commit. `hot-tenant.json` shows the same from one tenant:
   8,000 a second in all, which spread over tenants gives a p99 of 0.5 s, gave small tenants 6.3 s and the runaway 50 s (seed 283608894). Admission should also watch the age of the oldest rollout that no faulty host explains.
2. **Snapshots of what changed.** Each one now encodes the whole state, on every replica at the same moment.
3. **Acknowledgements without a goroutine each.** That would remove the assists, a read that finds nothing, and most of the scheduler's share.

## How far a gap should widen

Past the peak, and at 20,000 hosts, the machines fill with messages, so we let both gaps widen under load. The signal is a host's *queueing*: its standing round trip less the best that it has had.
The plain round trip took a distant host for a busy one, and one pause for load. "12 times, to 40 ms" below means a gap of twelve times the queueing, at most 40 ms.

On one machine, `kestrel-peak` for 20 s on 24 shared cores, one run each (89a092e with the two constants varied; e78ba21 has the first try, on the round trip):

| changes a second | widening | p50/p99 ms | updates a second | cores: controllers, hosts |
| --- | --- | --- | --- | --- |
| 12,000 | 6 times, to 32 ms | 70/223 | 164,000 | 7.4, 11.5 |
| 12,000 | 6 times, to 80 ms | 70/201 | 164,000 | 7.5, 11.5 |
| 12,000 | 16 times, to 80 ms | 117/330 | 99,000 | 7.3, 11.1 |
| 16,000 | 6 times, to 80 ms | 166/633, and 3.6% refused | 123,000 | 7.5, 10.8 |
| 16,000 | 16 times, to 80 ms | 144/479, and 0.1% refused | 85,000 | 7.2, 11.4 |

Two fifths fewer messages saved almost no CPU at 12,000, since the edits cost the same however they travel. Wide gaps pay only once the machine is past its limit.

At 20,000 hosts on separate machines, with 17 controllers, for 40 to 60 s:

| gaps | p50/p99 ms | updates a second |
| --- | --- | --- |
| 2 and 32 ms; 6 times, to 80 ms | 122/348 | 622,000 |
| 30 and 55 ms; 6 times, to 80 ms | 111/270 | 403,000 |
| **2 and 32 ms; 12 times, to 40 ms** | 92/250, with the profiler on | 561,000 |

**We expected the widest gaps to win there, and the cap mattered more.** A change waits for its slowest host, twice, so the few hosts that went to 80 ms set the time for all. The last row is what runs (bd17dd2).
At Kestrel's peak on separate machines it gave a p99 of 108 ms. A fixed gap of 26 ms gave 109 with a fifth more messages, and 6 times to 40 ms gave 155, each on other machines, so that last difference may be theirs.

Two more sweeps were thrown away. In one, other work kept the load average over 150. In the other the virtual cores waited up to 430 s for the physical ones, and 2,000 changes a second had a p99 of 677 ms.
That second sweep also showed that 13,000 and 20,000 a second still collapsed, with the driver seconds late; it came before admission by cost.

## The gap, last

A full-length run at 8bdf03c met every row on one machine but the CPU, at 6.13 cores. A wider gap was the plain way to 6.

| gap; widening | one machine: p99, small tenants' p99, cores | separate machines, p99: 8 controllers; 3 |
| --- | --- | --- |
| **32 ms; 12 times** | 81, 28, 6.13 | 92, 92; 108 |
| 35 ms; 12 times | 87, 25, 6.22 | 103, 102; 126, 122 |
| 35 ms; 8 times | 86, 20, 5.78 | |
| 36 ms; 8 times | 89, 21, 5.98 | |

The CPU differs by 5% between equal runs, which is as much as the gain. Three more milliseconds of gap cost eleven on separate machines and lose the goal there, so the gap stays.

**The machine matters more than any of this.** On a quiet one `baseline` also has a p99 of 82 to 102 ms, and what we gained is half of the CPU and the small tenants. On a slower one of the same kind, 09a2131 gave 134, 101 and 98 ms against
409, 359 and 352 (seeds 710400095, 242423276, 1032419728). An hour later such a machine's cores waited 200 to 820 s a run for the physical ones. 94554ae gave 270, 205 and 330 ms there with every promise kept, and `baseline` gave 970 ms and then collapsed twice.

The six events at peak were run three times at 09a2131, and once more at 94554ae. That pass agreed: a dead host 6.39 s with bystanders at 80 ms, a killed leader 0.50 s, restarted agents 2.5 s,
the burst 102 ms, large groups 83, and small tenants 116 beside the runaway. Every promise held.
