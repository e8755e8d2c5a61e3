# The kernel filter

Figures are from a 32-core AMD EPYC VM with Linux 7.3 that other work kept busy: its load average was between 35 and
230 unless noted. Current figures are in docs/kernel-filter.md.

## The problem

Early trials showed that an nftables transaction is not atomic as packets see it. A packet can meet one set before a
commit and another after it: 14,837 leaks in 23,000 swaps. Changing only rules was atomic, but rewriting a 60-rule chain
took 4.5 ms, and adding a rule took 18 ms once a verdict map was large. A sequence lock over hash sets had no leak and no
drop, but had one drop in 27,000 once rules changed too.

The responder's host must also judge the initiator's egress, for any of 25,000 remote VMs in a thousand groups.

## Fixed rules, and policy as elements

I did not build the chain for each VM that the trials suggested. It needs rule edits, and so the weaker form of the lock,
and the remote VMs' egress does not fit in it. Instead the rules are a fixed interpreter of hash sets:

- A remote VM's groups are in numbered slots. A group edit changes one VM's slots.
- An entry maps (local VM, list, group or prefix) to a list of services. A prefix takes one lookup for each length.
- A port range is cut into blocks of powers of four, since nftables cannot compare two registers.

A verdict takes up to a few hundred lookups, so a flow remembers it in its conntrack mark under a stamp. Every
transaction that changes an element changes the stamp. The same stamp is the sequence lock: a verdict counts only if the
stamp that it started with is still current, and is otherwise tried again, up to six times.

| 10,000 swaps under a stream | packets | leaks | drops |
| --- | --- | --- | --- |
| with the final check of the stamp taken out | 61,330 | 9 | 88 |
| as built | 64,375 | 0 | 0 |
| as built, on two cores | 252,175 | 0 | 0 |

nftables kept every promise, so there is no eBPF.

## The window

`policy.Lists` turns a window into lists that know nothing of versions. Most of it is simple: an entry holds what its
rules allow at every version. The hard case is a flow that passes from one peer's rule to another's, as when 10.0.0.0/8
is narrowed to a group. Only VMs that both peers pick may keep it.

| | one local VM changes its groups, p50 / p99 ms |
| --- | --- |
| list the VMs that both pick (ebb5a35) | 39 / 644 |
| cut the window there into phases that must each allow the flow (bb333ca) | 3.7 / 10.0 |

The first row was taken at a load average of 1,000 and the second at 130, so the gap is overstated. But the first costs the
size of a group, here 20,000, and the second a few entries. I had guessed
that such handovers were rare. A VM that changes groups brings every pair of its old and new rules into play.

There are four phases. Past three cuts in one window, the cheapest handovers fall back to listing VMs. A seeded test
compares the lists with `Table.Judge` after every edit, and fails unless both paths ran.

## The tunnel

Early trials used a route for each remote address, which took 1.2 to 20 s to load and is not part of any transaction.
Here the tunnel device sends every datagram to its own host, and one rule on the way out writes the tenant, the two VMs
and the real address and port. So there is one route, and a peer can listen on any port.

The two hosts agree on the initiator by one bit. Conntrack's own idea of direction is not enough: if both ends use one
port and the refused end sends first, its entry takes the allowed caller's packets for replies. The receiver therefore
judges an unmarked packet as the initiator's whatever conntrack says, and notes that in the flow's mark.

## Stray segments

A conformance case confirmed the cause that was only inferred below. A server's stray ACK leaves an established flow on
its host, with the server as the initiator. Conntrack then calls both the client's SYN and the SYN-ACK invalid. Neither has
a flow whose mark could be turned, so the SYN-ACK left as an initiator's packet and the client's host dropped it.

A rule cannot delete a flow. Taking every invalid SYN-ACK for a reply would let an address's next owner answer a call to
the last. So an invalid SYN that the policy admits is noted for a minute in a dynamic set. What the VM sends back on those
ports is judged as the responder's, against the whole policy, and the first such packet that has a flow turns it.

That was not enough where the client's rules admit the stray segment. Both hosts then ended up as the responder, and beside
a userspace host the client's ACK was dropped. Now a TCP reply also turns a flow the other way, and an initiator's packet
turns it back. Without that last rule a test leaks a packet on two egress rules alone.

| two runs each, on 4 busy cores | before | after |
| --- | --- | --- |
| share of the plain rate, two hosts | 60.6%, 60.9% | 57.6%, 59.6% |
| first load, ms | 766, 830 | 850, 878 |

A caller from outside still gets no answer: a trial case lost the SYN-ACK. There the stray segment's flow is masqueraded,
so turning it would send the answers from the wrong address.

## Failing closed

A rule that drops cannot survive a flush, so the rules must be what opens the way. Only a packet with the filter's mark
has a route to a VM. A port has no address, which makes even a loose reverse path check strict, and so an unmarked packet
from a VM does not reach the host's own sockets either. The one exception is a broadcast from 0.0.0.0, which that check
never covers.

An owned table would have survived a flush outright, but one that outlives its agent needs Linux 6.9.

## Loading and restarting

Two tenants of 25,000 VMs are 287,000 elements. Each step below was found with `perf`.

| ms | first load | new agent opens | its first snapshot |
| --- | --- | --- | --- |
| list the sets, and send the difference (badcfcf; load average 1,000) | 3,293 | 8,449 | 859 |
| flush the large sets and fill them again in one transaction | 2,481 | 6,163 | 2,755 |
| one rule reads each map | 1,846 | 360 | 2,386 |
| hash tables of a fixed size | 913 | 296 | 1,086 |

I blamed the slow opening on the listing, which restarts its walk for every message. Removing it hardly helped. The cause
was that the kernel checks every element of a map against every rule that reads it, and 128 rules read the slots. I kept
the flush, since the listing's cost is still quadratic, but never timed the listing alone.

A growing hash table raised an interrupt for every insert while it waited to be resized: 35% of the benchmark's time.

## Limiting flows

`ct count` looks up every flow of its list to count it. With one list of 8,192 for a VM, a flood of 80,000 new flows took
332 s of the host's time: the limit was itself the attack. With 128 lists of 64, picked at random, the same test takes
under 5 s. The price is that a VM starts to meet its limit early.

## Packet rate

The goal was 80% of a plain `ct state established accept` ruleset. It is missed.

| share of the plain rate | one host | two hosts |
| --- | --- | --- |
| everything through the tunnel | 29% | 59% |
| a zone for each pair of VMs on a host; a cached route for the tunnel (d517651) | 72% | 61% |

My first benchmark read the packets with Go's poller, whose wake-ups hid part of the filter's cost (35% and 61%).

Between two hosts the excess is about two thirds nftables and one third routing: policy rules, the reverse path check and
the second lookup after the rewrite. No one step stands out. To reach the goal, established flows would have to skip the
IP stack, and this kernel has no flow table.

Giving the small sets fixed hash tables too gained less than one point, and was not kept.

## Beside OVN

Fifty agents on 8 cores are bound by CPU. The goal was a p99 twenty times lower than OVN's.

| p99 ms at 2,000 changes a second | OVN, just before | Palisade |
| --- | --- | --- |
| first run | 2,000 | 346 |
| redo only the entries that an edit names (6c6c913) | not run | 153 to 193 |
| the same with 10 ms, then 20 ms, between a host's updates in place of 2 | not run | 134; 94 to 112 |
| later, still at 2 ms (the first pair shared its cores with a benchmark of mine) | 2,846; 1,673 | 140; 151 |
| the gap follows the host's round trip (79a6ce6), with other work on the cores | 1,880; 4,701 | 540; 189 |
| the same, both at nice -19 | 2,664; 2,187; 1,793 | 84; 107; 67 |

I expected the kernel's transactions to be the cost. They took a third of the filter's time, and working out the lists took
more. One thread for each agent in place of two changed nothing.

## Faults that tests found

- `nft list ruleset` aborted on a rule that used one map's result in another's key. Results now pass through the packet's
  priority field, and a test lists the ruleset.
- A packet from outside for a pool address with no VM went back out of the uplink, to the router that sent it.
- A run dropped three allowed ACKs. A brief revocation had stopped the SYN-ACK, the probe went on regardless, and conntrack
  called it invalid. Such a segment is now judged by itself (48e3fe0).
- On cores that other work had filled, a run dropped 39 allowed replies. It kept no record, so the cause is inferred: probes
  that were sent out of order let a responder's ACK precede the SYN, and its host took it for the initiator. A test of that
  order now passes, because any admitted packet corrects the flow's roles (ceae6da). A SYN cannot do so, since conntrack calls
  it invalid: the responder's packets are dropped until the initiator sends something else. See "Stray segments".
- Another starved run dropped 19 packets. The ten that it listed fell within the moment when a returning host got its lease,
  which the bench noted before the kernel had it. It now notes it after. A starved run also overran the bound on waiting.
- A faster `policy.Set` began to accept an edit after a restart with no snapshot, which emptied the sets. The restart test
  caught it, and the filter now checks for itself.
- VMs outlived `palisade up`. A socket pair made in the host's namespace kept that namespace alive from inside each VM.
- Conformance cases lost packets that had arrived: the test's router quoted them in ICMP errors, tag and all.

## The library

github.com/google/nftables v0.3.0, the newest release, cannot set a conntrack zone for one direction or read a flow's
addresses, and expressions cannot be added from outside it. Package `nft` encodes the few messages that are needed on
github.com/mdlayher/netlink.

## Open: drops just after a reboot

`host-faults.json --filter nftables` had passed. At 97bb381, with seed 1042823240 and a second bench running beside it, it failed with 16 needless drops in 136,148 probes, and none wrongly
allowed. The ten that the report lists were all on host 1, from 24.46 to 24.68 s, and its reboot had ended at 24.0 s. One guess, untested, is that the host had its new lease before its VMs' ports
were attached again. We have not run it again or changed the check. On the same commit `laptop.json` on nftables and `kestrel-peak.json` with 20 kernel hosts (p99 176 ms) passed.
