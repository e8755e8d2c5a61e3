# Knowing that hosts have fallen behind

*What this page says of admission is superseded by [the scheduler](scheduler.md).*

[One scheduler](scheduler.md) has since replaced the admission that this page describes.

## The problem

The link kept every promise at the peak, and in the simulation. Run at 4,000 hosts on separate machines (e8b9a7a), four other shapes broke it:

| workload | what happened |
| --- | --- |
| `bulk-members` | Nothing was refused. Changes took up to 15 s, and 49 healthy hosts lost their leases. |
| `bulk-rules` | Up to 32 s, and one lease. |
| `hot-tenant` | Good for 15 s, and then small tenants waited 3 s. |
| `fanout-storm` | Tenants with no slow host waited up to 700 ms, where 250 are allowed. |

The first three ask more of the packed hosts than their cores can do: 20,000 edits a second, on every host. The right answer is to refuse some, and the controllers did not know that they should.

## The causes, one at a time

Each row is one run, on top of those above it.

| cause | change | result |
| --- | --- | --- |
| Admission watched the median round trip of a datagram. A host that is too far behind gets an empty update, which it acknowledges at once, so the round trip *fell* as the fleet collapsed: 2 to 40 ms. | Lag is also how long sampled hosts have held a barrier (29a7edd). An answer to an empty update no longer ends the back-off. | `bulk-members`: p99 of 11.4 s down to 5.2, with 7% refused and no lease lost. Chases fell from 5,000 a second to 50. |
| Only followers' own commits slowed their admission, and the leader applies more slowly than they do. | The heartbeat carries the leader's version (f5e87aa). | Not measured by itself. |
| After each run of commands, every client that waited for a grant behind the floor was tested again. That was half of the goroutine that applies the log, and grew with the backlog. | A change is tested when the floor passes it, and when all before it are confirmed (f6ec4a8). | With the next row, and [the queue's lanes](fair-queue.md): `hot-tenant` held p99 at 1.3 s for accepted changes, in place of 3 to 10 s. |
| A host that had pulled was next sent to alone, where 28 KB fit. If more had come during its pull, it pulled again, for ever. | It goes back into a round, which carries 256 KB. So does a host that has lost one datagram. | Not measured by itself. |
| A relay waited half the sender's patience for a missing host, and patience is four median round trips. With a slow host in most racks the median *was* that wait, so it doubled until it reached its limit. | A relay answers once three quarters have, and the rest have had as long again (cbae1dc). | `fanout-storm` kept every promise. Bystanders' p99 was 117 ms in place of 341, and the slow hosts' tenants' 3.4 s in place of 8. |

The new measure of lag first made `fanout-storm` worse: it saw the relays' wait as overload, and refused bystanders. That is how the last cause was found.

## Which hosts count

- **The median** misses a collapse that begins with a quarter of the hosts.
- **The slowest** would let one bad host stop all tenants.
- **The slowest tenth of those that answer** was chosen, after a quarter had missed `bulk-rules`. A dead host does not answer, so it does not count.

What is left: hosts that are under a tenth of the fleet, and have too little CPU for the rate that the rest can take, are treated as slow. They are fenced, and can lose their leases.
One worker of the bench on a slower core is 3% of the fleet, and `bulk-rules` lost 76 leases that way with its busiest worker at 0.83 cores on average. To slow everyone for them would break the promise that a slow host holds up only its own tenants.
Charging only the tenants that those hosts hold keeps both, and [was built later](../bugs/overload/tenant-swamps-slow-host.md).

## Why a few slow hosts collapsed

`hot-tenant` on one machine lost 364 leases, all on one worker of twenty that shared its core. A busy loop that took three tenths of one worker's core reproduced that at will.
The profile showed that the edits were not the load. The worker opened and hashed about 650 KB a second for each host, where the edits were about 100.

Rounds are clocked by the quickest seven eighths, and each carries all that a host has not acknowledged. So the further a host was behind, the more each round cost it. Past 28 KB it was told to pull, which added handshakes.

Now a host gets no update on top of one of over 7 KB that it has not acknowledged (1ed1a17, d401217). A chase then only asks for its head, and the update is repeated if the answer shows it lost, or after a second.
What does not fit a datagram goes in a round, however often the host was chased. Small updates still overlap, so a loss at the peak is repaired as before.

| one run each | before | after |
| --- | --- | --- |
| 10 s of `hot-tenant`'s flood, beside the busy loop: p50 / p99 of accepted changes, ms | 1,849 / 10,532 | 133 / 3,060 |
| its promises | 9,910 waits, and 496 drops or lost leases | held |
| `bulk-rules`: p99, ms; refused | 6,296; 22% | 1,921; 4% |
| its promises | 510 waits, and 16 drops or lost leases | held |

The price is that a lost large update costs one more round trip, and a revocation behind it waits for that. [Holding fewer rules](scoped-delivery.md) then took `bulk-rules` further.

**A slow host could also go dark with its grants unread.** The agent took waiting datagrams newest first, one at a time. When each apply took longer than the gap between updates, it never reached the older ones, and a grant was among them.
The leader saw renewals and did not fence it, and a dark host reports no VM. That is our reading of the one wait of 22 to 28 s in `fanout-storm`, which we did not reproduce at a small size.
The agent now finishes one batch before the next (83541f4). With 8 slow hosts of 200, packets denied at them fell from 31 to none, and `fanout-storm` has not shown that wait since.

## Wrong guess

That the simulation covered this. It has overload as delay, but applying an edit costs its hosts no time, so none falls behind for good.

That only admission could save a slow minority. Most of their load was the link's own repeats.
