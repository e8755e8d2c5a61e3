# The backlog after an outage

## The problem

`outage-backlog` keeps the peak up through 30 s with no controller, so 60,000 calls wait in their clients. From the moment that the controllers are started,
the checker allows 5.25 s for every revocation to be in force, and 8.5 s for every change to be confirmed. While a process of the run cannot keep time, it allows a revocation 10.5 s.
At 194064c the last were confirmed after about 14 s, and 804 revocations were refused.

## The roofline

The three controllers and the driver share 12 virtual cores, which are probably 6 real ones. A change costs them about 550 µs in all, and 200 if it is refused.

| | least | measured |
| --- | --- | --- |
| The start: a second's silence, and an election | 1.3 s | 1.4 to 3.7 s |
| 60,000 changes, and 2,000 more each second | 3.2 s | 4.5 to 7 s |

So 8.5 s can be met. 5.25 s needs a perfect start and a quiet machine, since revocations stand among the grants in each connection, and none can be told apart before it is read.

## What was in the way

We logged the queue's state four times a second, and ran `perf` over the drain. Each row is one run on top of those above, of the workload or of a shorter one with the same backlog.
"Waited" is the core-seconds for which the virtual machine waited for its host in the whole run. It grew through the day, so the rows compare poorly.

| cause | change | waited | drained, s after the start | refused | broken |
| --- | --- | --- | --- | --- | --- |
| | 194064c | 41 | about 14 | 8,600 | 21,793 waits, 78 packets |
| A quarter of the driver's time was TLS handshakes. A released call avoided the controllers that had last failed it, even the one that worked, and `net/http` dials for each call that finds no connection. | Released calls go to a controller that has answered, and a new call does not try first while a backlog stands (45830dd, f9833b9). | | | | |
| The window shrank whenever input waited for a processor, and the controllers used 2.3 cores of their 4. The largest tenant had two changes in flight, and drained last. | For 10 s after an outage that wait narrows nothing, and no tenant is limited by its cost to hosts (f89a65b). | | | | |
| The snapshot was loaded on one core. | [On all](../decisions/parallel-apply.md) (8d4a8b6): 1.9 s down to 0.4, by itself. With both rows above: | 52 | 6.2 | 4,189 | nothing |
| | The same code, and the workload as it stands | 67 | 9.9 | 9,691 | 2,393 waits, 649 packets |
| Each small tenant's change went to its hosts at once, one datagram each, though a round was leaving anyway. | A run of over 24 such changes waits for the round (b9e4d15). Sending fell from 4.5 core-seconds to 1.2. | 168 | 10 | 3,620 | 4,902 waits, 2,646 packets |

The first two changes were not timed apart. No revocation has been refused since f89a65b.

## Tried, and not kept

| | waited | drained, s | refused | broken |
| --- | --- | --- | --- | --- |
| Eight turns of revocations to one of grants | 56 | 8.4 | 2,590 | 2 packets |
| Grants held back while input waits for a processor (de5a428) | 126 | 7.3 | 20,623 | 9 packets |
| The bench's other layout, in which all processes share all cores | 527 | 15 | 1,353 | 29,485 waits |

The first did nothing, since the queue was nearly empty: the backlog stood in the sockets, for up to 4 s. The second bought about a second with 18,000 more refusals. The third run says only that the machine was bad.

## What is left

**The workload still breaks both promises about time in most runs.** The remaining costs, in order:

- Replaying the log takes up to 2.4 s. Two fifths of that is first touches of memory, which are dear in this virtual machine. Snapshots could come more often, at a price in the tail at the peak.
- Revocations stood among the grants. The Go client [now holds its grants back](../bugs/overload/backlog-and-short-cpu.md), which was not measured at this size.
- A request costs [ten times its roofline](write-path.md).

f89a65b lifted a tenant's limit in the log too. `TestARunawayTokenShutsNoOtherOut` then had another token wait 1.4 s, so that limit is back. For those 10 s a runaway may still fill the window with its cost to hosts. On the simulated clock other tenants' p99 is then 72 ms in place of 6, and none is refused.

## Wrong guess

That the backlog stood in the driver, as [fair-queue.md](../decisions/fair-queue.md) had it. The driver was late because the product's own client was dialling.
