# Serving hosts from event loops

## The problem

At 933fd0a a controller had a goroutine for each host. A profile at Kestrel's peak (seed 11, 40 s, all 32 cores, nothing else running) gave 6.95 cores for the three
and a p99 of 86 ms, with 33 ms for small tenants. So on a quiet machine the headline was already met, by a margin that any neighbour took away, and the two other rows were missed.

| share of a controller's CPU | a goroutine for each host | event loops |
| --- | --- | --- |
| Building and writing updates | 37% | 41% |
| Reading acknowledgements | 17% | 17%, with the wait for events |
| Go's scheduler | 19% | 3% |
| Cores for that controller | 2.06 | 1.65 |

The second column is from another run, on 24 cores. Each acknowledgement cost a wake-up, a read, and a second read that found nothing. During a collection each of 1,333 goroutines was also made to assist
before it could go on ([pacing.md](pacing.md)).

Reading the code showed a second fault. A sender took the state's read lock for each update. While the log is busy the lock changes hands once for each run of commands, so the busier
the log, the fewer updates could leave.

## The options

| | for | against |
| --- | --- | --- |
| Acknowledgements by UDP, read in batches | the cheapest read | its own authentication, loss and firewall rule |
| A relay host in each rack | a fortieth of the messages | a dead relay would hold up tenants that it does not host |
| A networking framework | no system calls of our own | those that we know of bring their own TLS or none; we did not try one |
| **`epoll` under `crypto/tls`** | the same protocol, in 250 lines | Linux only, as the product is |

Only the last was built (143a940). `crypto/tls` reads on after a timeout, so a connection that would block reports one. Writes never block: what the socket does not take is kept, and a
link has only one update in flight. A loop builds up to 128 updates in one hold of the lock, and writes them outside it.

## What it gave

One pair of 20 s runs on 24 shared cores, as p50/p99 in ms:

| | all changes | small tenants | controllers' cores |
| --- | --- | --- | --- |
| before | 21/106 | 13/73 | 5.87 |
| after | 22/92 | 14/39 | 5.49 |

**We guessed a quarter of the CPU, and got a fifteenth in that pair.** The scheduler's share had been large partly because 32 cores left it room to spin. The gain is in the tail, and at high rates: 8,000 changes a second then had a p99 of
184 ms on those 24 cores, where the last release gave 549 on a noisier 32. A third of a controller is now the `write` system call, which on loopback includes the receiver's half of TCP.

A loop keeps its P while it waits, so there is one for every three. Giving each controller 10 Ps in place of 6 was worse at 16,000 changes a second (p99 369 against 218 ms, one run each).

## The hosts' side

At 8,000 changes a second applying edits was 57% of the packed hosts' CPU, at about 1.6 µs an edit, nearly all of it cache misses. Reading ahead had been tried and dropped for a gain of a fifth (16e900e).
That version read each place as it decoded the op, so few misses fitted in the processor's window. The new one (799bc7e) lists the places first and reads them in a tight loop.

| `BenchmarkColdUpdate`, two runs | before | after |
| --- | --- | --- |
| 12 edits | 8.3, 8.7 µs | 4.5, 4.9 µs |
| 120 edits | 86, 88 µs | 49, 47 µs |

We also thought of logging a tenant's edits and applying them when its next packet comes. That would have gained most only because the bench's hosts see a few packets a second, and would put the work on the packet path. It was not built.

## One real agent

`scripts/measure-agent.sh`, with Kestrel's tenants on 200 hosts, on a busy machine. 20 MB of each figure is the program's own pages.

| | resident, MB | at its peak | leased after a restart |
| --- | --- | --- | --- |
| userspace filter | 40 | 40 | 0.1 s |
| nftables | 105, 122 | 135, 137 | 0.94, 0.96 s |
| nftables, giving memory back once served, then `GOGC` 25 (c072820) | 58 | 134 | 0.93 s |

About 20 MB is live on nftables: the policy, the allow lists made from it, and the mirror of the kernel's sets. The peak is the one transaction that loads everything, which is held as a list of
differences, as netlink attributes, and twice more by the netlink library. Collecting often during that load was not tried, since the lease is already near its second. Reaching 40 MB needs the mirror
to be derived from the policy, not kept beside it.

On the whole fleet of 4,000, at 94554ae, the nftables agent took 1.5, 1.5 and 1.8 s to its lease, so the 0.93 s on 200 hosts had flattered it.
