# The kernel filter in eBPF

Figures are from 32-core AMD EPYC VMs with Linux 7.3. "Busy" means a load average of 20 to 190. Rates come from benchmarks whose two set-ups
take short turns. I expected their ratios to hold under load, but load flatters the filter by about 5 points between hosts. Current figures are in docs/design/kernel-filter.md.

## The problem

[The nftables filter](nftables.md) stood on two things that it did not own. One was the host's table of tracked flows: a tenant could fill it, and it guessed a
flow's direction. The other was a set transaction, whose cost was VMs times rules: one change stalled a host for 20 s. It also passed only 62 to 74% of a plain
ruleset's packets, and rules that checked nothing reached only 76% between hosts.

| option | |
| --- | --- |
| mend nftables case by case | Three releases tried, and each mend opened a gap. A rule can neither delete a flow nor give a VM a table of its own. |
| eBPF from C | The project is Go alone, and would need clang to build. |
| eBPF from `asm` instructions | An early trial reached 103 to 113% with 1,067 instructions. The whole filter is 9,800, which nobody could keep by hand. |
| eBPF from a small builder in Go (f60bfd7) | Chosen. Package `bpf` is 530 lines, and one struct describes a map to both the program and the agent. |

The builder keeps every variable in a per-CPU map, where the verifier does not track it. So each function is checked once: about 10,000 steps, and an agent opens its filter in 50 ms.
The price is a load and a store for each use.

## Policy that changes with one store

A hash map costs a system call for each change, and may give a value to another key while a program reads it. So each tenant has an array that the agent maps into its own memory.
Records are only appended, each under the number of its update, and a packet passes over those newer than the commit that it read. There is no lock, no retry, and no
mirror in the agent. Every fact carries its versions, so a move of the floor writes one record.

| ms | nftables | now (busy) |
| --- | --- | --- |
| swap a rule, p50 | 0.04 | 0.002 |
| regroup a VM, p50 | 0.14 to 1.1 | 0.001 |
| load two tenants of 25,000 VMs | 680 | 26 to 33 |
| a new agent takes them over | 1,060 | 47 to 59 |

An edit of a rule rebuilds that group's tree, so it costs the group's size, which is at most 1,000 rules each way.

## Finding a rule

The first packet of a flow searches up to 32 trees: 16 groups, both ways. The goal was at most twice the cost with 20,000 rules as with 20.

| times the cost, on one host (busy) | mixed | all on one port | wide ranges |
| --- | --- | --- | --- |
| trees in the order of peers (f60bfd7) | thousands of visits for a VM in many groups | | |
| by service first, and four visits to a round of the loop (7d42723) | 1.7 to 1.8 | 2.0 to 2.1 | 1.1 |
| one visit to a round, and a skip past later addresses | 2.1 | 2.2 | 1.1 |
| that skip, and one lookup for up to eight visits (73b63dd) | 1.5 | 1.4 | 1.1 |

I expected the number of visits to be the cost, and the third row cut it by a third for nothing. The cost was calls: each round of `bpf_loop` and each lookup in an inner map is one.
So a value of the array is now a sheet of 256 cells, and the search stays within it while it can.

Rules can still be built to defeat the index: those that have the service are put among others that have the peer. A verdict then took 86 µs more, or 8.4 times the cost (4ef168b), and a denied
packet has no record to remember it. So 12,000 packets a second could hold a CPU that other tenants' packets need.

| option | |
| --- | --- |
| a centred interval tree | On paper no better. A peer has 33 prefixes and 16 groups, so near misses can fill every level of a tree of 625 rules. |
| remember denials | The sender varies the port. |
| a share for each VM (a6dbc2d) | Chosen. The first 4,096 visits of a verdict are free, and the rest get a tenth of a CPU. Only a VM with such rules can lose a packet. |

## The packet rate

The roofline is the kernel's own path, which both set-ups pay. `perf` gives the program about a tenth of a packet's time between two hosts, and no other symbol over 3%.

| share of a plain ruleset's rate, one host; two hosts (busy) | small packets | throughput | connections |
| --- | --- | --- | --- |
| `bpf_redirect` to the port | 101; 96 | 105; 99 | 104; 107 |
| `bpf_redirect_peer` into the VM (7d42723) | 109; 101 | 114; 102 | 109; 111 |

The second row saves one pass through the kernel's queue, and is kept. It needs a veth, so a QEMU guest's tap takes the first row's path. The rate through taps has not been measured.

On a quiet machine that row missed both goals between hosts (519f761): 95, 94 and 96 for small packets, and 92 three times for throughput. The program was 14% of a packet's time, a third of it in
seven searches of the stores. Netfilter was 9%, since NAT's hooks see the tunnel's packets too.

| two hosts, in turns (busy) | small packets | throughput |
| --- | --- | --- |
| before | 100.3 | 101.4 |
| each CPU keeps its last 64 findings until the next update (a274bda) | 102.6 | 104.1 |
| the same, a minute later | 103.2 | 103.4 |
| and no rewrite of a port that is already right (2712a7b) | 104.2 | 105.6 |

The first helps only flows that send many packets between two updates. With the second, the benchmark's hosts share one tunnel port, as the plain ones always did.
Quiet, 29a7edd then gave 97.8, 98.6 and 99.0 for small packets, which still misses, and 96.6, 98.2 and 95.2 for throughput. What is left is NAT's hooks, and the route lookup that a tunnel with no fixed peer makes for each packet.

## Linux 6.1

Everything passed on 7.3 before it first ran on Debian 12's kernel, under emulation. That found two faults.

- The verifier allows eight nested calls, and the search was one too deep (e5ab160).
- Every lookup from user space in a map of maps ends by waiting for all running programs. Listing 8,192 slots had not ended after four minutes, and reading a VM's
  drops would have waited each time. The agent now notes each array's id in its state, and asks a program of a few instructions whether a slot is filled (561cc1d).

The suite last passed there at 2b0aaf2. With the programs of 6ffc1374, which have blocks, flows, limits and names, 124 tests passed and two failed.

- One stream of `TestSameVerdictsAsTheGoFilter` took so long that the kernel ended a record which the reference still had. Adding 85 ms to each step on 7.3 gave the same failure at the same step. The stream now allows for real time, and passes there.
- `TestNoHalfDatagramLeavesFromAFullRoom` still fails. In three more runs at once the server kept 3 to 16 half datagrams, and `softnet_stat` showed 56,699 packets dropped from two CPUs' queues.
  The likely cause is that 6.1 leaves a CPU's queue to `ksoftirqd` once that thread is awake, so that a sender outruns it. The test is right, and stays as it is.

These runs on 6.1 had a flood to the outside and a neighbour's calls on one emulated CPU. A tap was written to as QEMU does, with no guest behind it.

| flood | the neighbour's calls that arrived |
| --- | --- |
| a namespace VM, datagrams of 60,000 bytes, a large send buffer | 13 and 18 of 100 |
| a tap, small packets or datagrams of 200 fragments | 1,000 of 1,000 |
| a tap, small packets, with the queue cut from 1,000 to 40, since emulation sends far fewer in a time slice | 999 of 1,000; the way to the outside dropped 376 packets |
| the same, with `TUNSETSNDBUF` at 8,000 bytes | 1,000 of 1,000, and no drop |

A tap's writer runs the filter itself, and a namespace VM leaves that to the queue, which would explain the difference. A send buffer on each tap may be the cure for guests.
It was not adopted: one run showed it, and its cost to throughput is not measured. A namespace VM sets its own sockets' buffers, so it would need a queue of its own.

A change to such a map waits on every kernel, so a goroutine makes it, and the update goes on as soon as that program sees the array.

### QEMU guests

`make test-qemu` has not run on 6.1. In an emulated machine (6.1.0-61-cloud-amd64, QEMU 7.2, 3 busy cores), its guest took up to 340 s to reach DHCP, and the tests wait 3 minutes.

A one-off test with a longer wait for the boot ran there instead, at 30d8898. It is not in the repository. It used that suite's cluster and BusyBox image, with one tenant and a guest on each of two hosts.

| through a tap and the filter | seen |
| --- | --- |
| DHCP | the VM's /32, and an MTU of 1,450 |
| ping and TCP between the hosts, under rules | 2 of 2 answered; echoed |
| TCP to a listening port with no rule | timed out |
| TCP to a server outside the pool | answered, and masqueraded as the host |
| a revocation under two open connections | one cut, and the other went on for 20 more lines |

The first run ended in FAIL after 548 s, on one wrong expectation of the test's: it looked for the host in 198.18.0.0/24, and the host is 198.18.1.1.
With that address corrected, a second run on the same commit passed in 431 s.
A second tenant, forged addresses, an agent's restart and a guest's reboot were not tried with guests on 6.1.

## Another tenant's revocation

The filter applies the largest change, 50,000 edits of rules, in about 35 ms, and I took the goal of 100 ms for met. A benchmark on a real cluster (52986ee) gave a p50 of 147 ms and a worst of 451, busy.
Most of it was not on the host. Each edit walked all of its group's recent changes, which held every replica for about 250 ms (ce0219e).

On a quiet machine the worst was then 299, 271 and 355 ms (519f761), so the goal is missed. The change is atomic and the log is applied in order, so a revocation just behind it waits for every stage:

| CPU for 50,000 edits (busy) | ms |
| --- | --- |
| writing the log | 26 |
| a replica: decoding, 17; checking, 22; the table, 24; finding the hosts, 25; the rest, 23 | 111 |
| a host: pulling, 10; a new array, 24; the lists and trees, 39 | 73 |

| change | by itself (busy) |
| --- | --- |
| long lists are built on other cores while the store moves (630c6a2) | The filter's worst fell from 108 ms to 40. The cluster's, in five pairs, did not move: 354 and 364. |
| the ledger finds a rule by binary search (2b0aaf2) | 27 ms of a replica became 10. |

At 29a7edd, quiet, the worst was 310, 356 and 181 ms, of which the filter alone takes 28. With the 6,400 rules that had held a revocation for 14 s in 0.2.3, it was 67, 77 and 73.
The spread seems to be first touches of memory, which are slow in these VMs: one change took 84 ms on one replica and 263 on another.
Meeting the goal at every size takes applying tenants apart, on replicas and on hosts, which is not built.

## Beside OVN

`ovn-match.json --filter kernel` at 29a7edd and OVN 23.03.1 ran in turn on the same 8 cores of a quiet machine, both at nice -19. The goal was a p99 50 times lower, and it is missed.

| ms until enforced, p50 / p99 | OVN | Palisade | seeds | ratio of p99 |
| --- | --- | --- | --- | --- |
| first pair | 935 / 1,213 | 19 / 45 | 28386; 28218 | 27 |
| second | 636 / 958 | 14 / 32 | 12935; 16476 | 30 |
| third | 723 / 1,216 | 20 / 47 | 9605; 8081 | 26 |

519f761 had given 52, 32 and 34, with no OVN beside it. Every promise held in all six runs.

Both systems fill 7 of the 8 cores. Palisade's controllers take 2.4, the driver 0.8, and the 50 hosts 3.7. Of a host's time (busy), 54% is Go's scheduler and its monitor thread going to sleep and waking,
19% is updates, 14% the bench's probes, and 6% the filter's check each second. So a filter that cost nothing would free under one core.

## The agent

`scripts/measure-agent.sh kernel workloads/kestrel-peak.json`. The goals were 40 MB and 0.3 s.

| commit | load average | peak, MB | of which anonymous | leased after a restart, ms |
| --- | --- | --- | --- | --- |
| 2712a7b | 70 to 120 | 47 | 11 | 482 |
| b9c63ae | 15 to 36 | 44; 44 | 11; 11 | 258; 298 |

Memory misses. 24 MB are clean pages of the program, which holds the controller and the CLI too, and 9 are the kernel's maps. Dropping those pages after the start would lower the figure and free nothing.

## Whole clusters

| on kernel hosts, at b9c63ae | seed | probes | |
| --- | --- | --- | --- |
| `laptop` | 1323823801 | 39,513 | every promise held |
| `host-faults` | 35707323 | 160,458 | every promise held |
| `kestrel-peak --kernel-hosts 20`, on 32 cores of its own | 90184656 | 2,377,569 | every promise held; p99 57 ms |

Earlier runs found these.

- The outside audit flushed a ruleset, and a floating address's packets left with the host's. The spare table masqueraded whatever was tracked, and the flush had taken the rules that say what is not.
  It reset connections from the outside too. Both tables now ask for the program's mark (510b897).
- `host-faults` (8eac163, seed 258204779, busy) broke bounded wait once: a create took 451 ms where 250 are allowed. The run kept no record, so the cause is inferred. A start waits for deletes on its host,
  placement favours a host that has just lost a VM, and removing a port took 100 ms: 65 after the device had gone, and 21 to delete a counter that did not exist. It now takes 17 (519f761), and that seed and a fresh one passed.
- `kestrel-peak` with 20 kernel hosts (2b0aaf2, seed 4201378) got 9.4 cores of a busy machine. It lost 381 leases and 220 packets, and broke both promises about time. It allowed nothing wrongly.
- `ovn-match` (d60859d, seed 12), under `perf` at a load average of 250, had four packets pass 255 to 267 ms after their revocations were requested, and before they were confirmed. Nothing was changed for it.

## What the mutants showed

Nine mutants break the program or its trees. Two survived at first. One skipped past rules that name groups: no test had a list that was crowded on one port, and now one does.
The other let fragments overlap, but the order in which pieces are sent on already refuses those, so the mutant now breaks both checks.
The one that evicts connections was always caught, but the symptom that it named came by luck (8eac163).

## Size

| lines of product code (without comments and blanks) | 0.2.3 | now |
| --- | --- | --- |
| the kernel filter, with its assembler or its netlink encoder | 3,285 (2,600) | 4,435 (3,634) |
| lists of rules for nftables, in package `policy` | 778 (644) | 0 |
| the Go filter, with package `flow` and the interface | 882 (658) | 1,045 (783) |

The goal was less code, and it is missed. The program does for itself what conntrack, the IP stack and reassembly did. About 190 lines are floating addresses, 55 take over from 0.2.3,
and counting drops is new too. Loading a tenant ahead of its update takes 85 lines, and was kept: it spares other tenants 12 ms for each 25,000 VMs.

## Scratch memory and packages

The programs kept their variables at fixed offsets that each routine chose by hand, and named their subroutines by strings. Two routines could share a slot or a name without a word.
Package `bpf` now gives out variables by scope, and panics if one name gets two bodies.

The filter was one package of 8,000 lines. The formats are now in `layout`, the writer of policy in `store`, and the programs in `program`, which touches no device. [The cells](cells.md) changed in the same release.

Tests used to take 100 ms of silence for a drop, so on a busy machine a leak could pass. They now wait for a drop counter, or for a later packet that takes the same way.
