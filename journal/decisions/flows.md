# One record of a flow

Figures are from a shared 32-core AMD EPYC virtual machine with Go 1.26, under heavy other load. Times can differ by 40% between runs.

## The problem

In release 0.2.3 both hosts tracked a flow, guessed its direction when they had forgotten it, and overruled each other
([packet-path.md](packet-path.md)). Real TCP data passed both ways after a confirmed revocation, and a UDP peer that the rules allowed
lost 473 of 473 packets after the other end had moved. Each mend opened another gap. The checker could not state what was right:
it took any packet for a possible opener, and [without its excuse](simulation.md#what-the-excuse-hid) 202 of 20,000 seeds failed.

The cause is that a direction was inferred from a packet that had no record. So the responder's host now keeps the only record,
and such a packet is judged as what it is. Package `flow` is the definition (4a8148d). What it costs:

- A connection ends, with a reset, when its responder moves or that host reboots. Both restart the VM anyway.
- A denied packet between VMs crosses the tunnel before it is dropped. That is also what lets a rule reach only the hosts of possible responders at once.
- When two VMs may each call the other, datagrams cannot be cut in one direction alone. They never could, but now it is stated.

## Details that the design left open

These were settled by reasoning about Linux's TCP and about what an eBPF program can mirror, not by measurement. Each has a case in the conformance suite.

| question | rejected | chosen |
| --- | --- | --- |
| What passes before the SYN-ACK? | Nothing. A server in TIME-WAIT answers a SYN with a bare ACK, and frees the ports only on the RST that follows, so the client would hang. | Segments with no payload. |
| A SYN meets its own flow's record. | Start again. A late copy of a SYN would then stop an open connection's data for good, since no second SYN-ACK comes. | The state stays. A closing record goes back to answered, which still carries data. |
| When does a closing record end? | After minutes. A half-closed connection may idle, and a forged RST would make any connection do so. Crossed SYNs never reach "established" at all, since every ACK travels as a reply. | After five days, or when room is short. |
| Finding connections whose peer is gone. | Search for each refused SYN: a full VM would hold the host's lock for every packet. | At most once a second, and only when nothing else can go. |
| Exact order of eviction. | Demand it of both filters. A program cannot keep a list cheaply. | The suite allows anything between half and twice the room, and never the loss of an established connection. |
| Fragments. | Reassemble in both. A program cannot build a 64 KB packet. | The kernel passes them on in order. So the start of an allowed datagram may arrive though an overlap spoils the rest. |
| The tunnel's marks. | Keep the reply bit. An old host sets it on a guess, and a new one would deliver that with no rule. | New values, and any other is dropped. |

## The checker

It now says from the packets alone which flows one *may* belong to and which it *surely* does. A delivery needs the first, and a drop is wrong given the second.
The hard part is the datagram that arrives while both directions are allowed: it opened a flow unless it was a reply, which rests on an earlier one.
So each gets yes, no or maybe, in the order of their ends. With only "was ever sent", a revoked client's datagram passed as an answer to the server's answer.

Two more holes closed. An allowed packet with no fate was only counted. It now breaks a promise unless the network owns up to it. And an unanswered
grant allowed its packets for ever. Now the final state refutes it, from the last change that decided the same fact.

Wrong guesses, each found by the first seeds:

- The simulation's check against floors pins each step to an instant, and so hides that hosts hear of a revocation earlier. The checker then took
  datagrams for sure replies that had opened flows. That check now draws no "surely".
- Packets still held in flight at a run's end looked as if they had vanished. The network now lists what it never handed over.
- Seed 1806 had an outside client call from port 4789, and the answer was dropped. Exempting replies looked right, but a forged call from a host's second address
  would then let a VM's answer, once masqueraded, pass for that host's tunnel. The port stays closed, and the definition says so.

| commit | seeds | packets | failed on a packet's fate | failed on time |
| --- | --- | --- | --- | --- |
| 9f07534, the old link | 6,000 from 200000 | 15.5 million | 0 | 12 |
| 7478202, the new link | 3,000 from 300000 | 7.7 million | 0 | 7 |

Of eleven mutants of the flow rules, six are put to the simulation, which finds each within four seeds, and ten to the conformance suite.
Checking 2.4 million packets takes 7.0 s on four cores, from 6.0 (one run each).

`explain` had its own copy of what no rule can allow, and differed on multicast, the tunnel's port, link-local and loopback addresses, ICMP errors and a VM's
packets to itself. It now asks `policy.Fleet`, and a test compares it with package `flow`.

## A smaller table

Every host of a tenant holds all of it, and 555 hosts ran out of 16 GB at about 60,000 VMs. The table kept two versions beside every rule, and
five whole group ids in every VM's slot, in arrays five eighths full. But nearly every fact lives over the whole window. So versions moved to two short queues,
a VM's groups became four 14-bit aliases, and slots are kept in the order of their hashes, which bears being nine tenths full (33b98a0).

`go test -run '^$' -bench . ./internal/core/policy`, before and after side by side, median of three:

| | before | after |
| --- | --- | --- |
| bytes a VM; a rule | 64; 62 | 24; 16 |
| MB for 100,000 VMs and 48,000 rules; after 100,000 changes | 9.4; 10.5 | 3.0; 3.3 |
| to load them: ms; MB allocated | 36; 12.4 | 39; 3.3 |
| ns a cold edit ahead of the floor, 12 in an update; 120 | 1,137; 903 | 1,026; 803 |
| ns a cold edit that comes with its floor | 901; 725 | 888; 597 |
| allocations for 120 edits | 125 | 15, where a group outgrows its list |

The guess was that allocation made edits dear. It did not: the gain in time is about a tenth, within the noise. In a profile of the new table, 58% of an update is the first touch of
the two or three cache lines that each edit needs, each on a page of its own. Only fewer edits for each host, or huge pages, which were not tried, would cut that.

Also considered, and not built: a table of hosts, to store each in two bytes, costs more than it saves below about 80,000 VMs. Counting each group's members,
to free its alias, adds misses to every edit, so unused aliases are swept when their number has doubled.
