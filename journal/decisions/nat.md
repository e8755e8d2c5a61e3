# Masquerading without guesses

Packages: `internal/core/nat`, `internal/host/filter/kernel/masquerade`. The present design is in [docs/operators/nat.md](../../docs/operators/nat.md).

## The problem

Release 0.3.1 split the translation. The gate's program changed the port, and 42 nftables chains in two tables changed the address.
For each packet to the host's address those chains guessed whether it was the host's or a VM's, from the host's sockets, its tunnels, ten sets and several timers.
Sixteen known issues came from that, six of them leaks. Each had a test, and each earlier fix had improved one guess and opened another gap.

Three of the guesses cannot be made right, because two cases look alike and need different answers:

- A later fragment has only addresses, a protocol and an identifier that the sender picks. The start of one answer and the end of another can be one sound datagram.
- A packet with no ports, from one peer to one address, is the same whoever it is for.
- A datagram to a port that both a socket and a flow have is the same for either.

## Options

| option | result |
| --- | --- |
| Keep the chains, and mend each issue | Not possible, by the three cases above. |
| A block of ports for each tenant | Fragments and ESP have no port, so the first two cases stay. |
| An address for each tenant on each host | Nearly one address for each VM, which is what floating addresses are. |
| A second address for each host, always | The simplest code, but a host with one address could not masquerade at all. It is offered as a flag. |
| **Divide the ports beforehand, and carry only what names its owner** | Chosen. A first trial of nine lines in the gate and one uplink program passed TCP and UDP with the rules flushed and the agent away. |

The port allocator stayed as it was, since none of the leaks lay in it.

## The answer of 1,472 bytes

The trial lost such an answer. It crosses the uplink whole, but is over the VM's MTU of 1,450, and the host no longer cut it up on its way to the gate.

| option | result |
| --- | --- |
| Send "fragmentation needed" | The server then sends fragments, which are refused. So it never arrives. |
| Cut it up in the program | It needs a buffer as large as the uplink's frames, and must finish offloaded checksums first. Not built. |
| **Deliver it whole** | Chosen. An MTU limits what a VM sends. A tap checks no size, and neither does the redirect into a namespace VM. Only the gate's veth pair did, so that has the largest MTU, and the routes to VMs carry theirs. |

The other direction needed more. The VM cuts such a datagram in two, and the switch already held a datagram's pieces until it was whole. It now joins them in one packet, and the gate refuses that if the route's MTU is smaller.

## What failed

- **Reaching the gate by `bpf_redirect_peer`.** That skips the MTU check and one queue, so the gate could have kept the VMs' MTU. But the frame then arrives marked as being for the host. With the gate's program removed a VM reached its host, which `TestNoVMReachesItsHost` showed at once. An ordinary veth crossing marks it as another's, so nothing passes without the program.
- **Comparing drop counters for answers in the differential test.** The kernel forgets a mapping when another flow takes its record's place, which depends on a random seed. It then has no VM to count a late answer for. The test compares deliveries there, and refusals.

## Things that the trial had not met

- The host addresses its own ICMP errors to the NAT address, so they go by the loopback device. That has the arriving program too, for errors alone.
- VXLAN takes its source ports from `ip_local_port_range`. On a host that has widened the range, the leaving program would have dropped about a third of the flows between hosts. The tunnel now has a range of its own.
- While an uplink's program is missing, the host's stack would answer each segment with a reset. One stateless nftables rule drops those instead. The same match keeps `br_netfilter` from reassembling fragments ahead of the program.
- A router further on may fragment a masqueraded packet. The gate draws its identifier, so that no VM can aim pieces at a neighbour's datagram.
- The host's pings cannot be kept out of a range, so an array has the time at which the host last used each identifier. An entry for each peer would have let a scan from a container fill the kernel's memory.
- Putting programs on every device would have raced with container networks that add their own qdiscs. Only devices with an address or a route to a router get them, and the gate refuses to masquerade through any other.

## Ports across an upgrade

A replaced instance's flows end, but their peers may go on sending. Resting every port for 3 minutes would stop all masquerading for that long.
So the new agent finds the old maps through the program that is still on the gate, and reads only their keys, whose layout is now fixed. The program goes last, so an agent that is killed halfway loses nothing.

## Ports across a reboot

A reboot leaves no program to lead to the old maps. A tenant that then sprayed one service could take the port of a neighbour's stream, and hear the rest of it.

| option | why not |
| --- | --- |
| Rest the whole address for 3 minutes after each boot | Guests would boot with no DNS and no clock. |
| Save the mappings | It would take a write before each new flow, or miss the last ones at a power cut. |
| Keep some shared ports fallow for the next boot | It costs ports for good. Thirty tenants asking one resolver use up 256 of them, and two quick reboots need a third set. |
| **Save who is dealt each block of private ports** | Chosen. It costs one write when a tenant first comes to a host, and holds over any number of reboots. |

The price is that a tenant has only its private ports, 128 towards each service on most hosts, for 3 minutes.
A block that changes hands is marked as anyone's, since its last tenant may still have a flow on it. A review each minute clears that mark.

## Fragments

The ring of 256 pieces kept every piece for 30 s, so three answers of 65,000 bytes overran it, and 512 stray pieces cost any datagram that was under way.
A piece now frees its place when it is sent on. A full room gives up strays first, and keeps a quarter of its places for them so that a datagram whose last piece comes first can still begin.
Two rings would have done the same for 512 KiB more for each VM. Ten of the largest answers at once now arrive, and 1,024 strays cost nothing.

## One busy VM

A VM with one timestamp clock could hold its tenant's whole half of the ports to a server, and its siblings could not reuse them without meeting the server's TIME_WAIT.
A cap on each VM would have cut a lone VM from 8,192 connections to one server to between 5,461 and 7,680, and a second busy VM would still have used the rest.
Instead a VM that holds no port of a group of 32 may take its tenant up to three quarters.

## What a model tester found

| find | remedy |
| --- | --- |
| Later fragments of refused answers filled the host's queue, and a neighbour's revocation took 1.6 s. | The uplink remembers a refused first fragment for a second, and drops those that follow. A wrong guess here only drops. |
| After a flush, a saved `oifname eth0 masquerade` sent a floating VM's packets as the host. | The gate writes a digest of the source in the packet's class, and the uplink drops a packet that no longer matches. The agent also looks for its table ten times a second. |
| The host's own VXLAN and Geneve tunnels lost three flows in ten. | Their source ports are hashes that nothing answers, so datagrams to those devices' ports may leave from any. |
| Containers whose ports collided were given the VMs', and every retry kept that port. | The SYN or datagram is dropped before Linux confirms its entry, so the next one draws again. The host's own tunnels are spared by the kind of their device: to ask whether Linux had translated the packet would turn tracking on for every host. |
| Two hosts could have one second address. | Neither masquerades. Refusing the join would darken hosts that rightly have one private address on separate networks. |
| A second address that moved to another host brought 49 of 100 late answers to another tenant. | The ledger remembers who gave an address up, and the next host's route tells its filter to wait 190 s. Handing over the ports would need the old machine, which may be dead. |
| A new machine at a removed host's own address did not rest, and another tenant got 46 of 100 answers. | The filter took the first route that it saw as the verdict, but an agent loads the fleet before its join orders the rest. The test had applied only the later route. The filter now heeds the order whenever it comes. |
| A machine that was installed anew under its old name did not rest: 41 of 100. | The ledger compared hosts' ids. After a new enrolment, a join with another filter's token now counts as another machine. |
| A resting address dropped answers without noting them, so a long stream's port was free after 190 s. | It notes them as strays, as after a reboot. |

Two other ways to survive a flush were rejected. A table with the `owner` flag does not outlive the agent, and a saved ruleset that lists it fails to load. Sending from the gate straight to the uplink would pass by the operator's firewall and IPsec.
So a host with a second address has the leaving program too, and can no longer do with a plain ingress qdisc. On a host that `status` faults for that qdisc, a floating VM's packets go unchecked.

A container's port cannot be chosen once Linux has translated it, and letting it keep one of the VMs' would bring back the claims. That remains a known issue, at the cost of one packet for each failed draw.
Linux draws from 1024 to 65535 whatever ports are reserved, and only the rule that masquerades can narrow that. A NAT chain of the agent's ahead of the operator's would have to guess which flows the operator means to masquerade.

## Room for floating addresses from inside

This is not built. Such a call would leave by the uplink as its host's NAT address, and the callee's host would have to know that source for what it is, so that only a rule for `0.0.0.0/0` admits it.
Each host therefore has one fixed NAT address, which is in its record and in every host's routes. A new one is an ordinary change of the fleet, so a barrier can wait for it.
Today VMs are barred from all of that address. Answers need only its masquerading ports, which are the same ranges on every host.

## Packet rates

Release 0.3.1 and 06248152 took turns on a quiet 32-core machine, with the same benchmarks. These are medians of three runs, in % of the plain hosts' rate.

| | small packets | TCP throughput | new connections |
| --- | --- | --- | --- |
| two hosts, 0.3.1 | 86 | 82 | 89 |
| the same with the host's rules flushed | 89 | 90 | 84 |
| two hosts, now | 89 | 88 | 91 |
| the same with the host's rules flushed | 93 | 91 | 94 |
| masqueraded, 0.3.1 | 54 | 59 | 62 |
| masqueraded, now | 61 | 75 | 68 |
| taps on two hosts, 0.3.1 | 78 | 87 | |
| taps on two hosts, now | 83 | 83 | |

Before 0.3.1 the first row was 99, 97 and 105, on another day's machine. The chains were the suspects for that loss, but they explain only a part of it: 0.3.1 stays at 90 or below without them.
The present rules cost 3 or 4 points. The other 6 to 9 are not traced. Since the earlier figures each packet has gained the check of offloads, which reads the kernel's memory, and a tunnelled one now passes a program on each uplink.

A masqueraded packet is judged in the switch, crosses to the gate, and has its route looked up there and again by the host. A profile shows no one large cost.

Two costs were plain to remove. The check of the outside address ran twice for each packet, at about 7% of a masqueraded packet's samples, and is now kept for each CPU until the next update.
The check of offloads read four of the kernel's fields one by one, at about 5%, and now reads two pairs. The rules that redraw a container's port also pass VMs' packets sooner.
Only the three together were timed, in turn on a quiet machine. These are medians of three runs, with their ranges.

| | small packets | TCP throughput | new connections |
| --- | --- | --- | --- |
| masqueraded, 68305568 | 59.5 (58.9 to 60.0) | 67.4 (66.3 to 68.6) | 64.7 (64.7 to 69.0) |
| masqueraded, 6ffc1374 | 63.9 (62.8 to 65.1) | 72.4 (71.6 to 73.1) | 68.6 (64.7 to 69.7) |
| two hosts, 68305568 | 87.6 (83.4 to 88.1) | 81.4 (80.1 to 82.6) | 88.1 (86.4 to 114.0) |
| two hosts, 6ffc1374 | 86.8 (86.3 to 93.6) | 83.1 (81.7 to 89.3) | 87.7 (84.5 to 88.7) |

So only masqueraded packets and throughput gained beyond the noise. What is left is the design's: one more device to cross, and routes that are looked up twice, through the rules that guard forwarding.

## The filter's size

A goal was less code than in release 0.3.1. It was met by this design, and is missed now. These are lines of Go under `internal/host/filter`, without tests and without `filtertest`.

| | lines |
| --- | --- |
| release 0.3.1 | 9,192 |
| with this design and the split into packages (06248152) | 9,016 |
| at 6ffc1374 | 11,822 |
| of which later features added: live moves 559, flows 544, names 522, limits 196, blocks and expiry 192, floating calls 151, usage 148, and others 42 | 2,354 |
| so the old scope takes | 9,468 |

Each feature's figure is the net of its commits. The old scope grew mostly by ports that rest across a reboot (251), and by listing devices only when they change (128).
