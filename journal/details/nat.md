# Details of masquerading

These add to [the manual's page](../../docs/operators/nat.md), which explains the terms.

## What a VM gets

| the VM has | it can use | what it shares |
| --- | --- | --- |
| its host's own address, which is the default | TCP, UDP, ping, and the ICMP errors about those | the address with its host and its neighbours, but no port |
| a second address of its host's | the same | the address with its neighbours, and nothing with the host |
| a floating address | every protocol, fragments, and calls from the outside | nothing |

A masqueraded UDP datagram or ping must cross the host's uplink as one packet. On a network of 1,500 bytes that allows 1,472 bytes of data each way, though the VM's MTU is 1,450. DNS with the usual limit of 1,232 bytes fits, and so does QUIC.

Fragments, ESP, GRE, SCTP and the other ICMP messages need a floating address. So does sending "fragmentation needed", which would lower the peer's path MTU for every VM of the host. IPsec works without one if it is wrapped in UDP and its key exchange fits whole packets. `palisade vm drops` counts the rest as `needs_floating`, and `palisade explain` denies those protocols.

The reason is that NAT cannot tell which VM such a packet is for. ESP has no ports. Nor does a later fragment, and two answers may have the same IP identifier. Any delivery would be a guess, and a wrong guess would give one tenant another's data.

## The NAT address

Peers may still be answering the old host's tenants, so an address that changes hosts rests for 190 s, in which the new host masquerades nothing. That includes a new host at an old host's own address, a host that is reinstalled under its old name, a host that comes with a new address during a [restore](../../docs/operators/operations.md#restore) or the 190 s after it, and an address that [still rests](../../docs/tenants/floating-addresses.md) from its use in a pool. A port to which a peer still sends rests longer, as [after a reboot](../../docs/operators/nat.md#after-a-reboot).

## Sharing the host's own address

| on the host | what happens | what to do |
| --- | --- | --- |
| Containers are masqueraded with their own ports, as by Docker. | They keep their own ports, which are between the two ranges. If two containers call one service from the same port, Linux picks another port at random, which belongs to the VMs three times in ten. That packet is lost, and Linux picks again for the next. So TCP connects a second later, and UDP loses a datagram. | For many containers, give that rule the ports 32768 to 61439, or use a second address. |
| Containers are masqueraded with random ports, or use the whole range. | Any of their flows may get a port of the VMs', with the same result. A flow is lost if its own port is one of the VMs', and Linux keeps it. | Do the same. |
| The host has VXLAN or Geneve tunnels of its own, to up to eight UDP ports. | They work from any source port, within a second of the device's creation. Geneve is untested. | Nothing. |
| The host or a container pings. | It works with any identifier. If a VM's ping was using that identifier, it gets another. | Nothing. |

An uplink is any device that has an IPv4 address or leads to a router. It may be a bridge, a bond, a VLAN or a tunnel, and there may be several. Strict `rp_filter` does no harm.
With either kind of address, each uplink gets two tc programs. If an uplink has a plain `ingress` qdisc, or a filter of another kind at priority 1, the host masquerades nothing, `status` fails and says why, and `vm drops` counts `no_route`. Use `clsact` with a later priority.

`nft flush ruleset` removes the rules that exempt VMs' packets from connection tracking. The agent restores them a moment later, or at its next start, but meanwhile your own rules see those packets as tracked.
So add `iifname != "palisade0"` to any rule of yours that masquerades, or that drops invalid packets. Otherwise VMs lose packets in that gap, since the uplink's program drops a packet rather than let it leave as the host's.

## How it works

Package `internal/core/nat` defines the translation. A conformance suite and a differential test check the kernel's programs against it.

1. [The filter](../../docs/design/kernel-filter.md#a-packets-way) judges a packet with the VM's own address and port, and hands it to the **gate**, which is the device `palisade0`. If the VM has fragmented a datagram, the filter first reassembles it.
2. The gate's program finds the flow's port, or allocates one, and rewrites the source to that port of the NAT address. The host then routes the packet as usual.
3. A program on each uplink hands the gate whatever comes to a masquerading port. A second address is simply routed to the gate.
4. The gate finds the flow by its port and its peer, restores the VM's own address and port, and marks the packet with the VM's id. A packet that has no flow is dropped.
5. The filter delivers the packet only if that very VM has a record of the flow, and the rules still allow it. So what comes to the NAT address never opens a flow.

No nftables rule translates, and the host tracks none of these flows. Masquerading therefore goes on through `nft flush ruleset`, and while the agent is down.

The host's own ICMP errors, such as "time exceeded" or "fragmentation needed", are addressed to the NAT address. They reach the VM in the same way as a router's.

## Ports

A *service* here is a peer's address and port. A flow's port need only be unique among the flows to the same service, so the counts below are for each service. The lower range of ports is *shared*, and the upper range is dealt out to tenants in advance as *private* ports.

| rule | what it gives |
| --- | --- |
| A tenant takes a shared port only while it holds fewer than are free. | It gets about half of what the others leave of 16,384. |
| A VM that holds few ports may take its tenant past that half, to three quarters. | Beside a busy VM, up to eight more of its tenant's VMs get 512 ports each. |
| Each tenant has private ports: 128 on a host with up to 28 tenants, 64 with up to 56, and so on down to 8 with up to 512. | No neighbour can leave it with none. |
| A tenant that has no port left reuses that of its own longest idle flow, if the flow is of datagrams, half-open, closed, or half-closed and idle for 3 minutes. | A new flow is refused, as `flow_limit`, only if all are in use. |
| A port **rests** when its VM goes, a newer flow evicts its record, or the kernel's state is replaced. No other tenant gets it until the peer has been silent on it for 3 minutes. | A peer that goes on sending reaches nobody. |

## After a reboot

A reboot loses the flows, while their peers may go on sending. So the agent records each tenant's private ports in the file `nat-ports` in its folder, before the tenant can use them. If it cannot write that file, tenants that are new to the host are not masqueraded, and `status` says why.

For the first 3 minutes of the new boot, each tenant has only private ports that no other tenant may have used, and all shared ports rest. Tenants that are new to the host divide the ports that nobody had used, of which the host keeps 256 spare. A port to which a peer still sends rests until that peer is silent. The host tracks up to 262,144 such flows, and the ports of any more rest only for the 3 minutes.

## Limits

- Masquerading costs a host more CPU than nftables' own does. [The figures](../../docs/design/kernel-filter.md#figures) compare their rates.
- A VM may masquerade as many flows as it has room for [records](../../docs/guarantees.md#flows). If it opens more than that in 3 minutes, it first takes private ports, which are easier to guess, and then reuses its own ports that have been idle for 10 s.
- A tenant gets no more shared ports while it has four times as many at rest as its VMs on the host have room for records.
- A private port rests until all peers are silent, so its next tenant may be unable to use it at first.
- The later fragments of a refused answer are dropped with it. Fragments that arrive before the first, or without it, wait in the host's own reassembly queue, and reach no VM.
- Linux limits the ICMP errors that it sends to one address. With a second address, a VM that causes many can cost its neighbours the host's "time exceeded", which is a traceroute's first hop.
- A VM never reaches its own host. `explain` knows only the addresses that the host reports, so it may allow a call to another of them, which `vm drops` counts as `no_route`.
- A masqueraded answer is delivered as one packet, so a guest's network card must take frames as large as the host's uplink carries.
