# What an update costs a packed host

## The problem

At 1abbe4f `kestrel-peak` on one machine had a p99 of 76 to 94 ms, against 33 with idle hosts on separate machines. The 4,000 packed hosts used 16.3 cores
for 260,000 updates a second: 63 µs for each, with its acknowledgement and its share of the probes.

Unless a line says otherwise, times are from a quiet VM with 32 cores (AMD EPYC, 2.6 GHz, Linux 7.3, huge pages on request), by
`palisade-lab bench workloads/kestrel-peak.json --duration 12s --seed 7`. Each row is one run, and one build's p99 varies by about 4 ms. Shares of CPU are from `perf` on a busy machine of the same kind.

## The roofline

| for one update on one host | least | now |
| --- | --- | --- |
| Two datagrams, to and from the relay, and their sealing | 16.5 µs, from an early trial with no policy work | about 22 |
| Apply: five pointers in a row (tenant, table, queue, slot, rules), at 150 ns a miss, and six edits at 150 ns | 1.7 µs | about 5 |
| The agent and the bench's wrappers: about 35 lines of the cache, all cold | 1 µs, if they overlapped | about 5 |
| Go's poller and scheduler | 0 | about 3 |
| In all | 19 µs | about 35, and 7 more for probes and renewals |

The last column is the profile's shares, scaled to the quiet machine's total. A host's state has left every cache by its next update, so the profile is flat: no function has over 4%. A worker's 200 hosts take 7 ms of a wide round, against 3.8 at the roofline.

A wide round, timed at a controller with 1,300 hosts, has left after 4.1 ms, is half acknowledged after 6.9 and lets the next begin after 9.7. There are 50 a second, so a change
often waits for one. A wide grant behind a revocation needs two, and p99 is about 3.3 rounds and 10 ms. **35 ms therefore needs a round of 7.5 ms.**

With 400 hosts, where a round is short, p99 is 15.7 ms, and 13.9 for small tenants. So their target of 15 leaves 1 ms for all waiting behind wide rounds.

## The bench's layout

We expected the apply to matter most. Where processes ran mattered far more. The switches are in 6544ce1 and 49052bc, and 6def24e removes them.

| each row adds to the last | p50/p99 | small tenants' p99 | workers' µs an update | load, s |
| --- | --- | --- | --- | --- |
| 16 workers of two threads, each rack spread over all | 19.7/73.5 | 38.9 | 63 | 49 |
| A rack on one worker | 17.2/59.7 | 33.7 | 56 | 42 |
| Huge pages for workers | 16.6/56.9 | 33.0 | 54 | 42 |
| 20 workers of one thread | 14.4/52.4 | 28.7 | 50 | 41 |
| The socket and the bulk edits below, on a machine that stole some time | 18.5/65.9 | 37.0 | 49 | 47 |
| Each worker on its own core, and controllers on the other 12 | 13.1/48.7, 11.9/46.0 | 25.9, 23.7 | 45, 44 | 31, 28 |
| The driver on those 12 too, with the controllers' locks split | 12.6/48.7 | 26.5 | 45 | 35 |
| Four threads for a controller, in place of six | 11.1/41.8 | 22.7 | 42 | 21 |

A relay's 39 datagrams to other processes each woke a thread, which is dear in a VM. Within a process they are one batch. They still pass through the kernel, to each host's own socket.

**These gains are the bench's, not the product's.** They remove waits that only packing causes, and 0.2.3's bench has none of them, so they flatter the ratio to it.

| tried, and not kept | p99 | beside |
| --- | --- | --- |
| 25 workers, on any core | 59.5 | 52.4 with 20 |
| The same under `nice` | 67.6 | |
| 50 workers | 93.0 | 65.9 with 20 |
| 25 workers on their own cores, leaving 7 | 58.1 | 46.0, 48.7 |
| 17 workers on their own cores; with four cores for each controller | 46.5; 45.1 | 48.7 |
| 15 workers | 76.0 | 48.7 |
| 25 workers in the idle scheduling class, on 32 cores; on 28 (15 s) | 93.1; 68.8, 58.1 | 47.4, 45.4 |

More workers finish a round sooner, but a controller that waits for a core loses more. Letting the 20 workers share 20 cores gave 49.0 against 48.7 for a core each. But its p99.9 was 62 to 64 ms in three runs, against 50 to 56 in four of five quiet ones, so a203aa8 gives each its own. The two were not timed in turn.

The VM is on shared hardware, and p99 follows the time that its cores wait for real ones. One build gave 47 ms with 5 s of such waiting in a run, 64 with 35 s, and 110 with 151 s.

## The controller's part of a round

| runs of 15 s | a wide round has left, ms | is half acknowledged | p99 | small tenants' p99 |
| --- | --- | --- | --- | --- |
| One goroutine chooses, seals and writes | 3.8, 3.9, 3.5 | 7.4, 7.8, 7.0 | 63.5, 65.6, 47.4 | 34.6, 37.0, 25.2 |
| Two, and a rack's links are read ahead | 2.8, 2.6 | 7.8, 7.4 | 71.3, 58.5 | 39.4, 32.3 |
| One; changes to at most 100 hosts wait for no round | 4.4 | 7.6 | 52.0 | 29.0 |
| Both | 2.9, 2.6 | 7.7, 7.1 | 57.0, 45.4 | 35.3, 26.1 |

Only the last run of the first and of the last row had a quiet machine. We expected 1 ms less in sending to shorten the round, but the workers are already behind after the first few racks.
6832f29 keeps the second goroutine for fleets whose hosts are not packed; that gain is not measured here. Narrow changes that skip the wait only queue in the workers instead, so they do not skip it.

## The agent

| change | its gain by itself |
| --- | --- |
| `recvmmsg` and `sendto` without the scheduler, into a buffer that is held only while it is read (64ace38) | Receiving fell from 12.5% to 9.3% of a worker, and sending from 34% to 32%. A waiting host holds 56 kB less. |
| Reading ahead in all of an update's tables at once (c589de9) | `BenchmarkColdRound`, busy machine, median of five: 5.9 to 4.7 µs. |
| Queues sized once for a bulk change, rule lists that grow by two, and reading ahead for all of it (68578b6) | `BenchmarkColdBulk`: 425 to 370 ns an edit, and 290 to 180 bytes allocated. |
| Reading rule lists ahead in a loop of their own, and searching them without branches (e146f15) | `BenchmarkColdUpdate`, 120 edits, median of three: 529 to 482 ns an edit, and then 470. |
| Fewer copies of a pulled snapshot (3314c1b), and one pass over the VMs for many that start together (159658a) | Not timed apart. They were about 5% of the load. |

Once its queues exist, an edit allocates only when a rule list or a table outgrows its room.

**Tried, and not kept.** Reading ahead in the agent's own state saved about 1.5% of a worker, for a list of fields that would rot. Reading a VM's group aliases ahead gained nothing, and reading its last group ahead cost a tenth.

**Not built.**

- *Tenants in parallel.* A host's apply is 5 µs of 35, which is less than it costs to wake a second thread.
- *One event loop for a worker's hosts.* The profile puts it at 8%, or 2 ms of p99. Packed hosts would no longer run the agent's own socket code, and one that blocks would stop the rest.

Holding only the ingress rules of groups with a local VM came later than the figures here: see [scoped-delivery.md](../decisions/scoped-delivery.md#the-second-trial-holding-less).

## Memory

`kestrel-x5-huge-tenant` does not fit on one machine, so 320 hosts were given what one of its hosts holds: tenants of 100,000, 27,000, 24,000 and 22,000 VMs. They lack 0.7 MB of
directory for 20,000 hosts, and have 0.3 MB of extra guests. 6.0 MB a host was live.

| | peak resident MB a host |
| --- | --- |
| A GC percent that falls to 10 as the heap grows | 8.3 |
| A memory limit of a sixth over what is live (159658a) | 7.6 |
| Of an eighth (bfbafed) | 7.5 |

A table that grows leaves a hole too small for the next, and only a limit makes the runtime give holes back promptly. Below 6 MB a host a worker collects as seldom as before.
A witness's sessions moved from a built-in map to the flat table (c3dbe83): 14 bytes for each other host in place of 33, or 0.3 MB a host at 20,000.

## Where it ended

Runs of 20 s with fresh seeds, each pair of commits in turn on one VM. "Waited" is the time that the VM's cores waited for real ones over the whole run.

| commit | seed | waited, s | p50/p99 | small tenants' p99 | promises |
| --- | --- | --- | --- | --- | --- |
| 2efc5a8 | 30892 | 209 | 85.6/214.6 | 185 | held |
| ac6802f | 32180 | 67 | 17.2/61.6 | 35.6 | held |
| 2efc5a8 | 14501 | 103 | 66.0/159.6 | 137 | held |
| ac6802f | 28655 | 59 | 20.4/824.6, and 333 refused | 515 | **No needless drop, 2,413 times** |
| 2efc5a8 | 25539 | 110 | 105.7/514.0 | 335 | held |
| ac6802f | 11925 | 156 | 28.0/120.0 | 77.0 | **No needless drop, 7,378 times** |
| deec976 | 7631 | 140 | 2,314/11,436 | 8,385 | **Bounded wait, 7,463 times** |
| ac6802f | 23394 | 39 | 15.7/61.5 | 39.2 | held |
| deec976 | 8096 | 27 | 133.5/400.6 | 315 | held |
| ac6802f | 30852 | 5 | 11.5/42.7 | 22.8 | held |
| deec976 | 3009 | 10 | 105.4/315.8 | 243 | held |
| ac6802f | 31795 | 1 | 10.3/40.1 | 21.8 | held |
| 2efc5a8 | 24761 | 128 | 70.5/175.7 | 150 | held |
| ac6802f | 31687 | 12 | 13.1/47.1 | 25.6 | held |
| 2efc5a8 | 7193 | 6 | 46.7/110.1 | 91.4 | held |
| ac6802f | 11528 | 1 | 10.9/40.6 | 22.3 | held |
| 2efc5a8 | 16343 | 1 | 39.0/94.0 | 65.7 | held |
| ac6802f | 27300 | 1 | 10.2/38.5 | 20.4 | held |

The first six runs were too disturbed to give a ratio, so the last six repeat them. Their median p99 is 40.6 ms against 110.1, or 2.7 times lower; in the quietest pair it is 2.4 times.
Small tenants' is 22.3 ms. **The targets of 35 and 15 ms are missed.**

## The two broken runs

Only the counts of ac6802f's two broken runs were kept. The second took 206 s where 55 is usual, though no change took over 0.3 s. Stopping all controllers, for 1.5 s and then for 7, had lost no lease and no packet.

So we stopped other processes, with SIGSTOP. The runs are at 194064c: a tenth of `kestrel-peak`, with 400 hosts in two workers, for 12 s, one run each. "Dropped" is the kernel's count for the run's UDP sockets.

| stopped | for, s | leases lost | probes denied | vanished | dropped | what broke |
| --- | --- | --- | --- | --- | --- | --- |
| Everything, twice; one worker, twice, across the end | 0.3 to 3 | 0 | 0 | 0 | 0 | nothing |
| The driver, three times | 3 to 8 | 0 | 0 | 0 | 0 | once, across the end: Bounded wait, 18 times |
| One worker | 4.4 | 120 | 963 | 0 | 0 | No needless drop |
| One worker | 8 | 200 | 1,343 | 0 | 0 | No needless drop, Bounded wait |
| Everything | 7 | 400 | 3,408 | 0 | 0 | No needless drop, Bounded wait |
| **One worker, during the load** | 7 | 200 | 0 | 0 | 0 | **No needless drop alone, 200 times** |
| **Everything, during the load** | 7 | 400 | 0 | 0 | 0 | **No needless drop alone, 400 times** |
| With the full size's 20,000 probes a second, in four workers: each of the three, nine runs | 1 to 3.5 | 0 | 0 | 0 | 0 | nothing |
| **The same, aimed at three hosts under a fault**, with parts that call over TCP: one worker | 1 | 0 | 0 | **1,662** | **1,715**, at two sockets | No needless drop alone |

There are two ways to break that promise alone.

**A tunnel's socket overflowed, which was the product's fault.** The userspace filter left its socket at the kernel's default, which holds 256 packets. Spread evenly, a host gets five probes a second, but a workload with faults aims thousands at a few hosts.
At full size `outage-two-witnesses` (194064c, seed 2733) lost 1,207 so, after its driver had stalled for a second.
82a39a4 asks for 4 MiB, or about 10,000 packets. The last row then lost none, with a stop of 1 s and of 3 s. With the old size put back it lost 413, and the kernel dropped 432.
Where `net.core.rmem_max` is lower, the socket still gets less. The package raises it.

**A host that cannot run for 4 s loses its lease, as it must.** The checker takes every host for healthy unless the bench gave it a fault, and counts lapses from the first lease on.
So a stall in the load counts once for each host, and leaves the timed changes clean. The checker is unchanged. The report now has `longest_stall_s` and `tunnel_overflows`, so such a run says why.

**What remains an inference.**

- The second run was most likely stalls in its load: 7,378 is under two lapses for each host, and its extra 150 s were outside the phases. We did not show what stalled it.
- The first is less sure. A stall of 4 s within its 20 s would have made p99 seconds, not 0.8. That leaves a stall in its load, or an overflow after one of about a second. No run without faults overflowed here, so the load is likelier.
- The probes that [vanished between machines](faults-at-size.md) were most likely overflows, since both workloads aim at faulty hosts. Loss on that network is not ruled out.

## The last timings

Runs of 20 s with fresh seeds, each pair in turn. All kept every promise.

| commit | waited, s | p50/p99 | small tenants' p99 | controllers' cores | MB a host |
| --- | --- | --- | --- | --- | --- |
| 83541f4 | 45, 6, 3 | 13.9/50.4, 10.9/44.9, 10.8/41.7 | 28.9, 24.2, 21.9 | 5.6 to 5.8 | 4.5 |
| b9e4d15, where hosts hold fewer rules | 59, 2, 1 | 15.8/53.3, 10.4/39.0, 10.0/37.5 | 32.4, 22.1, 20.3 | 5.6 to 5.8 | 3.7 |
| 2efc5a8 | 99, 39, 6 | 59.3/156.6, 54.7/142.4, 46.4/108.1 | 130, 121, 90 | 7.5 to 7.8 | |
| 2eb2a66 | 11, 3, 2 | 12.3/44.5, 10.8/39.9, 10.7/39.6 | 24.5, 22.9, 22.1 | 5.9 to 6.0 | 3.7 |

So holding fewer rules gained 4 to 6 ms in the quiet pairs, and cost the controllers nothing that shows. A run of 30 minutes was cut short by our own timeout, and left no figure for memory.
