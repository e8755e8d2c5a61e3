# Public addresses

Until 0.4.0 a floating pool was a pool like any other, so no VM could call an address in it. A tenant could not test its own site from its own VMs, and two tenants could not mail each other.
This page supersedes what [Floating addresses](floating-addresses.md) says of the wall.

## The way

| design | verdict |
| --- | --- |
| Through the tunnel, straight to the holder's host | Every host would need every tenant's floating addresses, and each detachment a barrier over the fleet. Not built. |
| Through the tunnel within a tenant, and not at all between tenants | It solves half the problem, and needs a new mark for replies. Not built. |
| **Two flights, by the uplink** | Chosen. The sender knows only the pools. Each flight is an ordinary flow with the outside, so the window's argument is unchanged. |

"A floating pool counts as opened" is taken literally: the state adds the pools to the opened networks that hosts are sent. So neither filter has code for it, and the operator can still close a part.
In the kernel the tree of pools merely lost the floating ones. A packet that passed before takes no further search, but for a call from the outside to a VM's own address.

## A masqueraded caller

It shows only its host's address, so only a rule for `0.0.0.0/0` admits it. The kernel asks its trees for a rule that covers the whole range of addresses, where it otherwise asks for one address.

- **The barrier.** A host that had not yet heard of a new NAT address would take it for a stranger's. The join therefore opens a barrier over the fleet, and only the joining host is told when that has passed.
  To put that in the host's route would have told every host a second time. With no floating pool there is no barrier, since adding one is a barrier itself.
  With the barrier taken out, the simulation finds a wrongly allowed packet within its 40 seeds.
- **A stamped record.** The kernel skips the rules for a record that bears the tenant's last update. A stranger's record would so have passed to the VMs of a host that took the address. The stamp now also covers the update that made it a NAT address.
- **The host's own ports.** Other hosts do not know a host's `--host-ports`, so its uplink drops what floating addresses send to those.
- **An address that is given up** was at first forgotten at once, so a packet in flight, or an older filter's until its lease ended, was a stranger's. The simulation had hidden that by never sending such a packet.
  It now stays reserved until the host's older sessions are lost and a packet's life has passed. The short list of those is part of the network, since a second entry in every route would cost each pair of hosts.
  Its packets are dropped, and not admitted as masqueraded, since their answers would reach nobody. To keep it for good would have cut VMs off from the address's next use.

## Within one host

Linux does not forward to its own address, and that is where the answer to a masqueraded neighbour goes. It also sends a redirect for a packet that leaves by the device that it came from. So the gate's program turns such packets back itself, when the host's routes lead to the gate.

Two things followed. The route to a floating address that had left was removed only by the next survey, up to a second later, and now cost this host's callers their packets. The update removes it.
And the route to a neighbour has the VMs' MTU, so a datagram of 1,472 bytes would have been refused on one host and passed between two.

A bug came to light on the way: an empty tree of the fleet's was dropped when its store grew, after which a packet that needed it was dropped with no count. It had not shown, since the only such tree decided between two ways of dropping.

## In a live move

Both hosts route the VM's floating address to their gates. With strict `rp_filter`, the one that does not run the guest dropped all that the guest sent to its other floating addresses.
No routing rule can tell Linux's check of the source from the gate's own lookup, since both ask the same, and to loosen the uplink would change the operator's setting.
So the uplink's program hands a packet straight to the gate if its source is a moving VM's floating address, and the host would route it there. It finds those addresses in a hash map of its own, since a failed read of the policy's stores drops the packet, and this program sees all of the host's traffic.

The first design took any packet between two of the host's floating addresses, which it kept in an array by their low 11 bits. That had three faults.

- It did so at all times. A forged packet from one of the host's floating addresses to another passed `rp_filter` and the firewall, also from a network of the host's that is not behind the operator's edge.
- Of two addresses that agreed in those bits it knew one, and the other lost calls in a move.
- It missed the moving VM's answers to a second NAT address.

The host that loses the VM relays its own VMs' calls until it hears of the move's end, and the other refused them once it had. A relayed packet is now taken from any host that has the secret. It is judged as one from the outside, which anyone could send, so the narrower check had guarded nothing. The route goes just before the commit, and no longer just after.

## Checks

The two filters agree on the random streams, which now call both floating addresses through a router. The simulation passed 150 seeds with hosts that change their NAT addresses behind the back of a cut-off host.
It follows an answer to a NAT address only as far as the uplink, and leaves the last step to the conformance suite.

## Packet rate

`BenchmarkSmallPackets`, as a percentage of the plain hosts' rate. Each figure is the median of 15 runs taken in turn, on 4 cores of a busy 32-core VM. Single runs lie up to 7 points from it.

| | one host | two hosts | masqueraded |
| --- | --- | --- | --- |
| before (22167d6b) | 106.4 | 95.0 | 57.7 |
| with public addresses (9fd46d4e) | 106.7 | 94.5 | 56.9 |
| with blocks and expiry too | 106.5 | 94.3 | 57.0 |
| with names too (6dfe56a5) | 106.5 | 94.1 | 57.1 |
