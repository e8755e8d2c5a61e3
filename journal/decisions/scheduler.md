# One scheduler in place of five throttles

[docs/design/admission.md](../../docs/design/admission.md) has the design. This page supersedes the admission of [fair-queue.md](fair-queue.md), [host-lag.md](host-lag.md) and [bug-tenant-swamps-slow-host.md](../bugs/overload/tenant-swamps-slow-host.md).
[Faults and floods](scheduler-under-faults.md) supersedes what it says of savings, of the usual time, and of a host that is eight times too slow.

## The problem

A write passed an early refusal, turns for large creates, a poll for swamped hosts, the leader's turn for large changes, and the fair queue. Each had its own patience, and none ran in the simulation. A change's impact was worked out up to four times.

The queue also kept each write in its window for the hosts' lag, which was that of the slowest tenth, at a price that grew with the tenant's hosts. So faulty hosts looked like overload.
`third-lost` refused 25 to 49% at 4,000 hosts. On 48 hosts at 1,000 changes a second it refused 12%, and broke Good neighbours.

## Hosts: credit, and not lag

The question is how to tell hosts that have too much to do from hosts that are only far away, dead or deaf.

| option | result |
| --- | --- |
| A fixed number of edits that each host may owe | Not built. Hosts differ a thousandfold, from the Go filter to one behind witnesses, and the old tests' slowest does 25 edits a second. |
| Hold floods while the oldest debt is late | Not built. It had failed for single hosts, since each release lets in as much again. |
| **A budget of the median host's measured rate, times twice its usual time, and an allowance that needs no credit** | Chosen. With the allowance, no lag can hold ordinary work back, so the budget can be tight. |

With it, `third-lost` on 48 hosts refused none of 30,147, though by then the fence after 4 s had also landed. With all 48 hosts slowed by 300 ms, and then a third by a second, none of 20,095 was refused.

These went wrong on the way. The times are other tenants' p99 on the simulated clock.

| mistake | how it showed | mend |
| --- | --- | --- |
| Estimates of writes still in the log counted against the hosts' time | With commits of 50 ms, a flood got only its allowance, and a tenant on one host waited 325 ms | The budget includes the commit, and a small debtor passes |
| A burst of 64 edits in the allowance | 39.6 ms, where 35 are allowed | 32 |
| The usual time began at 25 ms, and a flood from the start never corrected it | 57 ms | It begins at 10 ms, and a change that is alone also counts |
| Lots that came through other controllers counted as usual | Found by reading | Any large change that is applied stops the sampling |
| A change of over 32 edits could never use the allowance | One host that was 300 ms slow cost 13 of 1,198 changes a 429, at 200 to 500 edits a second | A tenant saves up to 1,024 for a swamped host |
| A held line was judged by its price, which is seven times higher for a wide tenant | 1,208 of a job's 30,000 creates were refused while credit grew | It is judged by its cost to the log |

**One host** holds a flood back only while its head advances, so a deaf one never does. That finds a slow host one acknowledgement later than before: the scheduler alone now saves one that is six times too slow, and not eight.
Hosts shed a tenant themselves past that, which is also why revocations and narrowings no longer wait for them. A host that has just joined counts for a second too. Without that, a relayed one stayed dark for over 3 s under a flood.

## Fair shares among thousands of tenants

At twice the capacity and 9,000 tenants the share is 1.4 requests a second, so chance decided who was over it. Tenants are now ranked by what they asked for, and are given three standard deviations.
Those who are spared then ask for nearly the whole capacity, and their own line must shrink the shares. One threshold for that could not serve all tests:

| the light tenants' line of revocations may be | a steady light tenant's 16 | accepted revocations' p99 as the log slows |
| --- | --- | --- |
| any length | none refused | 510 ms |
| 40 ms | 9 to 11 refused | 270 ms |
| 100 ms | none | 394 ms |
| **100 ms on arrival, and 33 ms for those that have waited 100** | none | under 250 ms |

## Past capacity

These runs had three controllers on one core, 200 hosts and 1,800 tenants, on a machine whose load was 20 to 200. Each figure is one run of 7 or 8 s, and repeats differed by up to a half. The controllers served about 1,500 a second.

| change, each on top of the last | offered | accepted a second | accepted revocations' p99, s |
| --- | --- | --- | --- |
| As in 0.3.1: two turns to read, and a window of at least 4 | 3,000 | 520 | 4.0 |
| A window of at least 8, 16 turns, and their wait measured always | 3,000 | 1,050 | 1.1 |
| The kernel's wait counts too (see below) | 3,400 | 240; 670 | 4.0; 1.7 |
| The client keeps to `Palisade-Hold-Ms` | 3,400 | 1,110; 830; 520 | 1.0; 0.9; 1.1 |
| A window of at least 24 | 3,400 | 1,840; 1,010 | 1.0; 1.3 |

- **A small window frees no processor.** Entries, syncs and rounds clock themselves, so four writes at a time cost as much in all as forty.
- **Two turns made their own signal.** 64 connections waited 50 to 500 ms for them, which read as a lack of processors. And the wait was measured only while writes queued, so 6 s of requests could stand in the sockets beside an empty queue.
- **With no turns and no such signal,** accepted changes took 25 s at the median.
- **Starvation looked like pauses.** Go's queues do not show that the kernel keeps the process waiting, so each stall earned a grace, and revocations took 5.9 s. With the threads' `schedstat` they took 1.7 s.
- **The roofline.** A refusal costs about 150 µs, nearly all in TLS and HTTP/2, and a change 600. At twice the capacity, x + (2 − x)/4 = 1 leaves two thirds. To keep 90%, most refusals must never be sent, and only a client can see to that. A client that ignores the header gains nothing.

## At full size

One run each at 172d78b3, on 32 cores. The first had 201 core-seconds taken by its host, and a driver that sent 4 s late, so it says little.

| workload | refused | p99 of accepted, ms | promises |
| --- | --- | --- | --- |
| `kestrel-peak` on stubs at 10,000, 20,000, 30,000 and 45,000 a second | 2%, 31%, 60%, 64%; so 9,800, 13,800, 11,900 and 16,000 a second were accepted | 810 to 6,137 | inconclusive |
| `kestrel-churn` | none | 290 | two changes took 1.2 s |
| `slow-controllers` on stubs | none | 481 | held |
| `hot-tenant` on stubs | none | small tenants: 22, and 119 in the flood | held |
| `outage-backlog` | none | gone after 11.7 s | inconclusive |
| `bulk-members` | 33% | 5,194 | 34 allowed packets dropped |
| `starved-controllers` | 35% | 3,254 | those about time and neighbours broke |

At 61791b1e, again one run each. A second run of `outage-backlog` was cut short, so what the changes below gain there is not known.

| workload | refused | p99 of accepted, ms | promises |
| --- | --- | --- | --- |
| `kestrel-peak` on stubs at 10,000, 20,000 and 40,000 a second | 10 of 59,760; 7%; 54%, counting those that the client held. So 18,540 and then 18,450 a second were accepted | 144; 1,192; 2,597. Refusals took 20 at the median, and 1,212 at p99 | 68 broke Bounded wait |
| `region` at a fifth of its size, with no reads | none | 76. Creates during the job took 94, and others' revocations 80 | held |

- **The backlog** went mostly to whichever controller answered first: 6,000 waited there while another had none. The client now gives the others 300 ms. A backlog also no longer narrows the window or needs credit.
- **`hot-tenant`** is within capacity, so nothing holds it back. Its neighbours' time goes in barriers, and not in the queue or the log.
- **`bulk-members`** needs 80 million edits a second from 20 cores, or 250 ns each. A worker's profile is flat: the table has 57%, of which no part has over a quarter. So the refusals stay.
- **`starved-controllers`** has a commit and a barrier of about 80 ms each, whatever the window, since three processes take turns on one core. 250 ms for every revocation is out of reach by admission.

## Wrong guesses

- That a narrower window would buy latency under starvation. It bought none, and cost half the throughput.
- That a replica's own hosts would do for the median. One with no racks hears of them only every 200 ms, and halved a flood that hosts kept up with. The leader's beat now carries the fleet's median.

## The constants

These are the values and fine points of release 0.4.0 that [the manual](../../docs/design/admission.md) leaves out.

**The window**

- It narrows while commits take over 200 ms, or while input waits over 25 ms for a processor. It also narrows once commits take 50 ms more than an unhindered one and [its jitter](scheduler-under-faults.md#uneven-commits), if that has lasted for a whole commit, since a hiccup is not a queue.
- Slow commits leave it at least 32 writes. A lack of processors leaves it 24 for each processor, up to 128, since smaller batches cost as much in all.
- One tenant gets 16 writes, or up to half the window if 6,000 writes a second need that at the mean time of a commit. That rate is for all controllers together. The tenant also gets an eighth of all that is in flight.

**Credit**

- It is counted in *deliveries*: each edit times the hosts that are sent it. A write is charged an estimate when it starts, which is corrected once it is applied.
- A tenant's savings cover changes of under 100 edits, or of any size at a host that it has overloaded. All that it sends past its allowance comes out of them, so a flood has none.
- Each replica knows up to which version the median host has acknowledged. All tenants together may owe what that host works off in twice its usual time. Until it is 300 ms late, floods may also owe as much as ordinary work does. A tenant that owes nothing, or under a thirtieth of that budget, still passes.
- A host is overloaded, or *swamped* in the code, if it is 300 ms late, lacks over 56 KB of edits, and has advanced its head within a second.

**Fair shares**

- Where thousands of tenants leave each only a few requests, chance alone takes a tenant over its share. So each is given three standard deviations more, and the heaviest pay for it.
- The tenant that has had most through other controllers counts as if it had been served here.

**Backlogs**

- During the grace, small writes need no credit, and the window stays wide. The grace ends early once no queue has stood for half a second.
- A controller that was already overloaded earns nothing by a pause or an election. Nor does a controller whose short stalls are for want of a core.
- A queue counts as a loss of capacity if clients ask for at most a quarter more than in the last seconds without a queue.
