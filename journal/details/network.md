# Details of the network around the VMs

These add to [the manual's page](../../docs/operators/network.md), which explains the terms.

## Closed networks

- [The resolvers](../../docs/tenants/names.md#other-names) that any host is given with `--guest-dns` can be called on UDP and TCP port 53, even in a closed network. A resolver cannot be a host, a controller or a VM's private address, and `status` fails if you name one of those.
- A router in a closed network can still send a VM an ICMP error about an allowed flow, so `traceroute` and path MTU discovery work. A tenant's [block](../../docs/tenants/blocks.md) of that router stops its errors too.

## Your own machines

A host reports its further addresses, and each is then closed to all VMs, as a network of its own. Until then [the host itself keeps VMs from it](../../docs/operators/network.md#a-new-address). It stays closed for a minute after the host has lost it, even in a reboot, or until the host is removed. A host that cannot write its folder keeps it closed until it can.

Hosts are told of at most 4,096 runs of such addresses, beyond those in closed networks. If there are more, the smallest gaps between them are closed too, and `status` fails until you close the networks that hold your addresses.
A host also reports its addresses in closed networks and pools, so that no VM is given one. It reports 64 addresses a second, and open, new or lost ones first. Until the controllers have its whole list, `status` fails and `pool add` is refused.

No pool may hold a machine's address, be it a further one, or one from which a host has yet to join. A host that moves to an address in a pool is refused, and `status` names it.

## A new address

A host does it again after each boot, since a restore may have forgotten the address.

A VM's packet leaves its host with a TTL of 48 at most, and so does a DNS query that the host forwards for it. So meanwhile the machine drops each call to that address that arrives with 48 or less. It can still call out from the address, and these get in at once:

The unit `palisade-shield` enforces this, with the nftables table `palisade_shield`. The units of the agent and the controller start it, and at a boot it comes before the network. It follows `reachable.json` in their folders, and restores its table within a second of a flush. A damaged file opens no address, and the agent or the controller writes it again.

## Forwarding

A host forwards packets only to and from its VMs. The agent leaves `ip_forward` as it is. It turns forwarding on for each uplink that has it off, and first guards that uplink in two ways:

- Routing rules at the priorities 1100 to 1102 lead only to the host itself and, through table 7704, to `palisade0`. They outlast a flush of the firewall. The agent moves them ahead of any earlier rule, such as those of `wg-quick`, unless that has a priority under 3.
- The chain `guard` in `palisade_host` drops what would go to another device. It outlasts a flush of the routing rules.

The agent restores either guard within a second. The host routes for others only if root removes both before then, or while the agent is stopped. It marks the uplinks that it guards by setting their `forwarding` to 7704, which Linux takes for on.

To make a host route, turn on `ip_forward`, as Docker does, or set one device's `forwarding` to 1. That overwrites the mark, so the agent removes the guard, and your firewall must then say for whom the host routes. A device that forwarded already is never guarded.

The host's firewall must forward from and to `palisade0`. Docker's does not, since it sets the policy to drop. Add these two rules at each boot:

```sh
iptables -I DOCKER-USER -i palisade0 -j ACCEPT
iptables -I DOCKER-USER -o palisade0 -j ACCEPT
```

`status` fails once a forward chain whose policy is to drop has dropped VMs' packets and passed none. It passes again with the first packet that gets through. It cannot see `iptables-legacy`.
