# The nftables filter

*Superseded by [The kernel filter in eBPF](kernel-filter.md).*

It was the kernel filter up to release 0.2.3. [kernel-filter.md](kernel-filter.md) tells what replaced it.

Figures are from a 32-core AMD EPYC VM with Linux 7.3 that other work kept busy: its load average was between 35 and
230 unless noted.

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

### A caller from outside

There the stray segment's flow is masqueraded, so turning it would send the answers from the wrong address. The call gets a
flow of its own, but the VM's answers match both, and conntrack looks in the VM's zone first, where the stray's is.

| option | why not |
| --- | --- |
| drop a segment to the outside that starts a flow with no SYN | It cuts the VM's own connections whenever its host has forgotten them. |
| a short timeout for such flows, or the agent deletes them | The window narrows, and the first answer is still lost. |
| note every call from outside | A server with a hundred calls a second fills the set. |

So a flow to the outside that starts with no SYN is noted in `strays`, and an admitted call on the same ports in `calls`. What the VM
then sends on those ports gets no zone. That hides the stray's flow and finds the caller's, whose reply direction has none. The packet is
judged like any other, and cannot start a flow. A SYN from the VM ends the note, or it could not call out on those ports. Only the
rules changed, and one new set that starts empty (a5b5b1b).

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

### A second attempt

`perf record -g` of `BenchmarkPacketRate/TwoHosts`, with each sample given to the ruleset that its neighbours show. A packet's
whole time under the plain ruleset is 100, so 80% of its rate allows 125. The filter takes 162. The last column is for rules that
check nothing: they only mark the packet, and write a fixed address into its datagram (763f2be).

| | plain | the filter | no checks |
| --- | --- | --- | --- |
| running rules | 2.4 | 38.0 | 8.2 |
| of which 16 lookups in sets | 0 | 9.4 | 0 |
| of which writes to the datagram | 0 | 3.4 | 1.9 |
| conntrack, which the filter spares the outer datagram | 5.5 | 2.8 | 2.8 |
| the rest of the hooks, with NAT's and the second route after the rewrite | 4.4 | 15.0 | 12.9 |
| routing on input: policy rules and the reverse path check | 9.1 | 21.3 | 20.9 |

| share of the plain rate | one host | two hosts |
| --- | --- | --- |
| as built | 74.7 to 75.1% | 61.4 to 61.8% |
| a first rule in each hook for established flows, and fewer jumps | 76.4% | 62.8% |
| the same, with fixed hash tables for the small sets | 76.5% | 63.4% |
| no checks | 85.6 to 85.9% | 75.9 to 76.2% |
| no checks and no NAT | 87.8% | 78.0% |
| a flow cache at the port, ahead of the IP stack, its entry put in by hand (763f2be) | 102% | not built |

I had expected the rules to be the obstacle. But between hosts the goal is out of reach with no checks at all: what makes a flush stop
traffic, the routes by mark and the reverse path check, and the rewrite that keeps the tunnel's addresses in the transaction, use up the whole
allowance. The faster rules gained under two points, for a second copy of the conditions on which a flow is turned, and were not kept.

Only the cache reaches the goal, and I did not build it. `fwd` exists only in the netdev family, before conntrack, so conntrack would miss
most of a TCP flow, and call the next segment that it saw invalid. That is any segment after an edit, and a responder's would be dropped. The
kernel's flow table mends the flow's window when it hands it back; a rule cannot, and this kernel has no flow table. A cache for UDP
alone would pass the benchmark and leave TCP where it is. eBPF was not tried. To gain, it would have to replace conntrack and the tunnel, and so be a
third filter.

## An edit's cost

Replacing all the groups of a local VM missed the goal of 5 ms at p99, with 6.2. The slow edits change about 170 entries and 1,800 elements
of service lists, since a range of ports is a dozen blocks. Half of the time is the kernel's.

| three runs each, in turn, on a day when the machine was a third faster | p50 ms | p99 ms |
| --- | --- | --- |
| as it was | 1.01 to 1.04 | 4.2 to 4.4 |
| mirror the services by list, and keep a list that one update drops and takes up again (cf70923) | 0.74 to 0.83 | 3.0 to 3.8 |
| the same with blocks of powers of two, a third fewer | 0.64 to 0.68 | 2.3 to 3.0 |

The last row needs 17 lookups in a list in place of 9, and a new format of the tables, so it is held in reserve. Editing a list in place when it has
one user saved hardly any elements: most lists come and go whole. A list also keeps its number through a snapshot now, so taking the same one again fell from
227 ms to 54.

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
| at 4c29b7e, both at nice -19, with the machine far less busy | 424; 534; 673 | 39; 39; 40 |

The last row misses the goal, at 11, 14 and 17 times: the quieter machine helped OVN more. Palisade's p99 comes from its first five seconds, and is 21 to 26 ms after them.
It was 22 and 24 before a host's gaps widened with its queueing (89a092e, bd17dd2). In two trials each, a third of that widening gave 26 and 28, and so did narrowing a gap
again after two quick round trips. Forgetting a link's queueing once it has rested (8bdf03c) was kept, and 94554ae gave 23, 23 and 26 against OVN's 670, 581 and 524.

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

## Drops just after a reboot

At 97bb381 `host-faults.json --filter nftables`, with seed 1042823240 and a second bench beside it, failed with 16 needless drops in 136,148 probes.
They were on one host, about 0.5 s after its reboot had ended. The guess was that it had its lease before its VMs had their ports.

Two runs of that seed at once, on 4 cores, repeated it in one: 10 drops within 21 ms, on the host that had been wiped. Two VMs whose packets were
dropped there had ports 6 and 9 ms later, for they sent packets of their own. Nothing ordered the two: the first update starts the VMs and the join at the same moment.
`TestFirstLeaseWaitsForTheVMsPorts` shows it with a driver that takes 200 ms.

| option | |
| --- | --- |
| count a host as healthy only once its VMs run | That changes the check and not the system. |
| wait for the VMs before joining | An agent that has been given its VMs is already connected, and the protocol would need a new state. |
| hold back `Extend`, and the report of running VMs (4b6e078) | Chosen. A late `Extend` is safe by the filter's contract, so the protocol is untouched. |

The wait ends after 3 s, or one image's download would keep the host's other VMs dark. It applies only if the filter is new and no VM runs, since otherwise it could stop traffic.

| the same seed afterwards | runs | failed |
| --- | --- | --- |
| two at once on 4 cores, the set-up that had repeated it | 2 | 0 |
| the same later, at a load average of 140 to 280, keeping the nodes' folders | 12 | 12 |
| 933fd0a, beside the last two of those | 2 | 2 |

The last two rows are starvation: a run needs 2.8 cores and got 1.7. The 12 had 410 to 8,270 needless drops each, and in 11 healthy hosts lost their leases. The wait for ports
makes such a run worse. Rebooted hosts took 5 to 15 s to recover, against 2 to 6 s at 933fd0a (143 and 457 drops), and the check allows 5. With cores to spare they take 0.3 s.
Six fresh seeds, two at once on 8 cores, passed.

## An answer to a call that never arrived

One of those starved runs of 933fd0a also had two packets wrongly allowed. It kept no record, so the cause is inferred. Both were the same reply, from a VM that had been created during the run, of the
kind that the bench has an address's new owner send on its last owner's flows. Such a reply passes only if its host has admitted a call on those ports under the new owner's rules.

A port had its route before the VM's end of it was up. A call in between was judged, allowed and tracked, but never delivered, so the checker took it for a call to the last owner, and the reply for one to nothing.
The policy did allow that flow. `TestCallToAStartingVMOpensNoFlow` repeated the sequence, and the route of a veth port now comes last. A QEMU guest's still comes before it has booted, so it can answer an allowed call that it never got. The checker is unchanged.

## A destroy that hangs

No VM started on a host while any was being destroyed there, in case it needed the old one's address or memory. So one `Destroy` that hung stopped every start, and a
steady run of deletes could too. The address needs no wait: the filter knows a VM by its port, and the new port's route replaces the old. For memory a start now waits
2 s and the next poll at most, and not at all for a destroy that is older than that.

## Upgrades

The restart test ran one version against itself. `TestUpgradeDropsNothing` replays the netlink transactions that 933fd0a made, and takes those tables over under a stream of packets.
It fails if the new set is made only with new tables. Once, by hand, the agents of a cluster built from 933fd0a were replaced under `ping`: 6,000 of 6,000 were answered.
