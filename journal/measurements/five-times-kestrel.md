# Five times Kestrel on five controllers

## The problem

0.2.3 needed 21 controllers for 20,000 hosts and 10,000 changes a second, and had a p99 of 811 ms. The aim was 100 ms on five.
A design that was three times faster at 4,000 hosts could at first not even load this workload. Each fix showed the next limit, and they are listed in that order.

The machines were virtual, of 8 cores each, on shared hardware. A cache miss took 165 to 400 ns, up to 27% of a machine's time went to its neighbours, and a tunnel in user space carried
about 200 MB/s or 70,000 packets a second for each. They changed from day to day, so the rows below compare roughly at best. Each is one run.

## Under steady load

| build | what it changed | enforced a second, of 10,000 | p50, ms | what was in the way |
| --- | --- | --- | --- | --- |
| 219d4b3 | | 8,200 | 10,000 | The planner looked at every unconfirmed tenant in each step, under the lock. Each host had its own copy of the largest tenants' edits: 730 MB/s. |
| d8845c4 | Shared edits, and a planner that looks only at what has moved | 4,700 | 3,200 | Every renewal, and every small tenant's change, still carried those edits. The leader read all 20,000 hosts forty times a second once one was late. Each waiting client searched the fleet. |
| 6187010 | An update of over a packet waits for its rack's round. The leader rereads only late hosts. | 3,900 | 1,800 | One lock was 90% busy: commands 35%, sending 23%, receiving 13%, and the rest. |
| e269969 | Rounds and acknowledgements run beside commands (77339a2) | 6,700 | 1,900 | Renewals and profiles still took the state's lock, and held it while they waited for the other. |
| c11e6a5 | Updates read a copy of the hosts' records, and never the state | 6,000 with none refused | 160 at 6,000 | The goroutine that applies commands: 74 µs a change. |

The first row was on machines about half as fast again as the others, and admitted without regard to its backlog.

Of those 74 µs, the state machine took 38, reading ahead for it 9, marking the hosts that a barrier waits for 10, and waking them 3. The marks now sit in flat arrays, and a run of commands marks a whole tenant once (f5e87aa).
The rest is flat: no function has a twentieth of it. The same commands take 18 µs on a quiet machine. 0.2.3 took about 43 on machines like these, and kept no history and no index of groups.

## While loading

Loading creates 600,000 VMs from 160 clients at once. Healthy hosts were fenced, and some lost their leases. Too few were late to count as a mass fault.

| cause | how it showed | fix |
| --- | --- | --- |
| Creating 1,000 VMs in a large tenant fitted no datagram, so all its hosts pulled | 18,611 pulls abandoned | Shared edits in pieces (d8845c4) |
| The socket was read 32 datagrams to a turn of the lock, and a turn of large commands took 8 ms | 10 MB waiting in the socket, and millions dropped | All that has come is heard at each turn |
| Renewals went first, and used up each turn of sending | No round for six seconds | Renewals, prompt updates and rounds each have a share |
| The planner searched all loading hosts for each tenant | A sixth of the leader's lock | An index by tenant |
| That index was rebuilt for every acknowledgement, and each went on to the leader | 0.45 cores on the leader | Only what changed |
| Thousands of TCP connections each took what they could | The tunnel dropped a million packets. Pings were lost, so pulls began again, and each controller sent 28 GB. | Pulls share one window, clocked by the datagrams' round trip |
| A round had no window | 100 MB left in 0.2 s | 4 MB in flight |
| The leader's own full link made every follower look slow, so it took all the racks | `mine` = 20,000 | Followers are compared with each other |
| Connections were held to a quarter of 20,000 descriptors, and the oldest closed | 4,643 pulls ended by EOF | Half of them |
| The log took 160,000 new VMs in two seconds, which is a minute of the network | All of the above at once | Changes that create 100 VMs or more take turns (e269969) |

The window on pulls alone did not get the load through. With the last four rows it did: a controller sent 15 GB in place of 28, and its tunnel dropped 10,000 packets in place of a million.
One run of three after that still lost one lease. The pace of pulls had followed a round trip that slow hosts had stretched, so updates now go before loads, and at no less than 160 MB/s (4457bd7).

## Wrong guesses

- That a gentler load would do. With two large tenants at a time it still lost leases, because the faults above each made more work.
- That the collapse was the network's. The controllers sent 30 to 60 MB/s, and half their cores were idle. It was the lock.
- That it was enough for most updates to do without the state. The few that needed it held up the many.

## What breaks next, at 100,000 hosts

This is arithmetic on those profiles, for 3 million VMs and 50,000 changes a second. Shares are of one core of those machines.

| part | at 20,000 hosts and 10,000 a second | then | remedy |
| --- | --- | --- | --- |
| Applying the log | 65%, on one goroutine | 320% | **It is the limit already.** More replicas do not divide it. Tenants must be split between logs, or applied in parallel: their windows are independent, but addresses, quotas and placement are not. |
| Marking and waking a wide tenant's hosts | 5%, within that | 125%: five times the hosts, five times as often | Mark racks, and hosts only within a late rack |
| The leader's hearing of acknowledgements | 23% | 115% at the same rate of rounds | A follower reports the least head of each rack |
| The leader's plans | 16%, in turn with applying | 80% | Each log's leader plans its own tenants |
| Rounds | 55% on each of 4 senders | The same on each of 20 | Senders that hold only the feed of edits, and neither state nor log |
| A host's apply | 3,000 edits a second, of five tenants | The same, if the largest tenants do not grow | Send a host only the rules that its VMs need |
| Memory | 2.2 GB a replica | 11 GB | The same split |
| The directory of hosts on every host | 20,000 entries; all joining at once takes 12 s | 10¹⁰ entries sent, or five minutes | Send a host only its tenants' hosts, and the sessions only to witnesses |
| Witnesses in an outage | 50,000 requests a second each | 250,000 | A panel for each group of racks |

## Where it stood

One run each of 30 s, on the same 22 machines: a driver, five controllers and 16 for hosts. Neighbours took 1 to 18% of each. Hosts used 49 of their 96 cores, and the busiest worker two thirds of its one.

| | offered a second | refused | accepted: p50 / p99 / slowest, ms | controllers: cores; largest, MiB | load, s | promises |
| --- | --- | --- | --- | --- | --- | --- |
| edfce77, seed 7202 | 10,000 | 22% | 269 / 1,621 / 3,500 | 13.8; 2,092 | 229 | 874 packets passed on a revocation over 260 ms after its request, and before its confirmation |
| edfce77, seed 7201 | 4,000 | 7% | 163 / 1,194 / 3,393 | 11.7; 2,078 | 234 | 283 such packets. One host lost its lease as the fleet joined. 425 probes vanished between machines. |
| 0.2.3, seed 7202 | 10,000 | 51% | 7,733 / 28,951 / 36,933 | 17.5; 4,026 | 123 | 17,281 leases lost, and 110,804 changes over the bound |

So it no longer collapses, and is far from 100 ms. The run at 4,000 a second is worse than c11e6a5's at 6,000, which refused nothing. Either the machines were busier,
or the new [measure of lag](../decisions/host-lag.md) throttles on one stalled machine, since two of the 16 are a tenth of the hosts. That was not settled.
The turns for bulk creation have also nearly doubled the load's time against 0.2.3's.

Not run at this size: a killed controller, and a tenant of 100,000 VMs.

## Where the window is the limit

Those two were run later, once each, on 18 machines of 8 cores: a driver, five controllers and 12 for hosts. The round trip was 3 ms, and neighbours took up to 31% and 41% of a machine.

| | refused | accepted: p50 / p99 / slowest, ms | controllers: cores; largest, MiB | MB a host | load, s | promises |
| --- | --- | --- | --- | --- | --- | --- |
| A follower killed for half of 40 s (b9e4d15, seed 8101) | 49% | 197 / 1,179 / 8,728 | 11.5; 2,239 | 6.3 | 268 | 24 waits, and 171 packets on late revocations. No lease was lost. |
| A tenant of 100,000 VMs (b9e4d15 with the trials below, seed 8102) | 33% | 273 / 2,033 / 4,201 | 13.6; 2,437 | 6.3 | 351 | 691 such packets. Ten hosts lost their leases as the fleet joined, and a worker once stood still for 2.1 s. |

The kill hardly showed: 46% were refused before it and 51% after, and hosts had recovered a second after its end. The ten waits that were listed all began in the run's first 0.1 s, when the clients' connections had closed from idleness.

**The goroutine that applies the log was not the limit here.** It was 22 to 36% busy, at 42 to 70 µs a change, and no controller used over 2.7 cores. [Applying in parallel](../decisions/parallel-apply.md) lost in any case. The queue refused because its window was narrow.
So the second run changed the queue's rule every 10 s, and logged its signals. Each row adds to the last, and is two readings of 5 s that straddle the changes by about a second.

| | refused | p50, ms |
| --- | --- | --- |
| The window regrows by four requests a round trip | 49% | 200 |
| By a quarter in each commit (kept) | 38% | 210 |
| The wait for the state's lock is no sign of short CPU | 25% | 320 |
| A window four times as large | 25% | 350 |
| No limit on one tenant's part of it | 26% | 300 |

Input waited under 1 ms for a processor, but 5 to 25 ms on average for the state's lock on the busiest controller, where 10 narrows the window. Without that signal the hosts' lag takes over: it stood at 50 to 160 ms, and passed the limit of 200 every few seconds.
So the third row trades time for refusals, and was not kept, since nothing shows that it is safe in a flood. To serve 10,000 a second on these machines, rounds must get shorter and the state's lock must be held less. No rule of admission will do it.
