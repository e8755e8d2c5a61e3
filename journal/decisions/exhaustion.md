# What one client can take

In 0.2.3, 16 bodies of 4 MiB took 11 GiB, 1,000 unread pages held 3.3 GiB with no end, and idle connections ended the controller.
The limits counted requests and their bodies, but decoding a body could take 200 times its size, and answers were free. [The reference](../../docs/reference/reference.md#what-clients-share) has today's bounds.

## Choices

**Charge bytes, before they are used.** A request pays for its stack, headers, body and answer from one budget. A pass over the body's tokens
prices its decoding, and refuses the 5,001st edit with nothing built. YAML cannot be stopped part of the way, so a policy file is priced by the signs that can begin a node.
Charging step by step let many large requests each get a part, and all be refused; since 0bc88b1 one takes its likely cost at the start.

**Shares with no list of tenants.** A fixed share for each of 9,000 tenants is too small for any. First come, first served lets one take all.
So a holder may have no more than is left free, which is the dynamic threshold that switches use for their buffers. Applied to tenants and then to tokens, it gives a lone token a third.

**Shed connections; do not queue them.** `netutil.LimitListener` stops accepting when full, so idle strangers would shut everyone out.
Ours closes the oldest connection of whoever has most. Each of the three ports gets at most a quarter of the descriptors, which leaves a quarter for files and calls to peers.

**Small answers are sampled.** An HTTP/2 client can ask for thousands and give them no window, and the server holds them after the handler has returned.
To wait for each would cost every request a frame. One in 32 is waited for, and charged for all 32.

**The state is shared too.** Requests were bounded, but what they left behind was not: 100,000 VMs of 106 KiB of labels, keys and user data are within the
default quotas, and every controller holds them in memory. They now have a quota of 64 MiB (41ba264). A command says whether it is held to that, so that an old log replays as it ran.

## The trial

This is now `make test-excess`, and [bug 59](../bugs/overload/careless-client.md) has its later figures. It has one controller with `GOMAXPROCS=4`, whose `RLIMIT_DATA` is 1 GiB above its idle size, for 15 s.
Another tenant revokes a rule every 20 ms or so, and any error of its own fails the trial. Idle is 166 to 190 MiB, with a policy of 20,000 rules loaded.
One run each at 1dd9cf5, on a 32-core EPYC at a load of 17 to 89.

| excess | peak above idle, MiB | slowest revocation, ms |
| --- | --- | --- |
| none | 35 | 13 |
| 160 at once: 4 MiB of empty edits; 50,000 rules; 4 MB of user data | 160; 373; 258 | 18; 86; 21 |
| 160 at once: VMs with 96 KiB of text, kept (the quota stops them at 682) | 678 | 14 |
| 160 at once: a dense policy file; one of 60 MiB | 356; 759 | 52; 4 |
| 160 at once: plans; exports; pages of history | 531; 564; 672 | 57; 59; 61 |
| 640 slow probes | 128 | 8 |
| 30,000 at once: deletes of a missing VM; an unknown token | 655; 414 | 64; 473 |
| 15,000 idle connections | 91 | 13 |
| 10,000 connections: unread pages; unfinished headers | 612; 526 | 42; 25 |
| 64 connections of 10,000 unread small answers | 548 | 42 |

The trial first read its idle size just after applying the large policy. That was 370 MiB, mostly garbage, and flattered each figure by about 200. It now restarts the controller first.

## Seven at once

With seven of those together, each on its own token of one tenant, the controller died at its cap. The budget held: the live heap was 300 to 470 MB. But the collector
let that double, and stacks and holes came on top.

| the collector | result |
| --- | --- |
| GOGC alone | died in both runs, within 3 s in the one that was traced |
| and a memory limit of 2.5 times the live heap | died: the limit grew with the flood |
| and a limit of 875 MB that grows only past what requests may hold (0ff2f7d) | resident size near 870 MiB; one run of three still met the cap |

That run had 0.8 GiB resident and 1.3 GiB mapped: `RLIMIT_DATA` also counts pages that were given back. So this case alone now has a cap of 1.5 GiB, and every case fails at 1 GiB of resident growth.

At f8db1f2, in six runs at a load of 73 to 169, it grew by 693 to 926 MiB and the other tenant got no 429. **But the slowest revocation took 0.7, 1.7, 1.7, 1.9, 1.9 and 6.1 s.**
Stacks taken during slow ones show thousands of requests waiting for a core or a mutex, and no one long holder. Handshakes, parsing and refusals come before any share, so CPU is not divided fairly
once they fill it. It was not measured on a quiet machine.

The whole trial was run again at 6def24e, at a load of 33 to 63. Each excess alone stayed within 686 MiB and 244 ms, but seven at once **grew by 1,094 MiB**. Six traced runs then gave 672 to 937 MiB, and 0.3 to 2.0 s at a load of 88 to 116.
In the largest, the collector's goal jumped by 260 MB for a second. Thousands of handlers wait uncharged, for the state's lock or to write their answers, and the limit followed such a peak at three times its height.

Since 096ccbc only what has been live for 5 s earns that room, and a write's stack is grown after it is charged for. The two were not timed apart.
Twelve runs at a load of 53 to 74 grew by 678 to 806 MiB, and their slowest revocations took 0.24 to 0.76 s. CPU is still not shared, so a busier machine can still give seconds.

## Not bounded

A host's disk and bandwidth have no shares. The memory of many tenants' states adds up: quotas bound each, and the operator must size for the sum.

## After the queue's last changes

At 37325e2, on the same machine at a load of about 11, one run passed all 18 cases. The most growth was 685 MiB, and the slowest revocation took 412 ms. Seven at once took 673 MiB and 412 ms.
