# Closing networks, not addresses

Packages: `internal/core/policy`, `internal/controller/state`, `internal/host/filter`. The present design is in [docs/operators/network.md](../../docs/operators/network.md).

## The problem

A new tenant may call 0.0.0.0/0. Release 0.3.1 kept its VMs from the operator's machines by listing their addresses, and each host [reported up to eight](../bugs/filter/controller-behind-nat.md).
That list could never be whole. It missed a ninth address, a container bridge, an address in its first seconds, and everything that is not a host, such as a switch or a management port. It also let one host's word close an address to the whole fleet.

## Options

| option | result |
| --- | --- |
| Report more addresses | It still misses whatever runs no agent. |
| Close the whole outside until it is opened | Every new cluster would begin with no Internet. |
| **Close the private blocks, and let the operator open and close networks** | Chosen. The filter has one tree for it, and a host's report at first only made `status` fail. It now [closes what no network covers](../bugs/filter/hosts-new-address-stayed-open.md). |

## Details that took thought

- **The smallest network decides**, as in routing, so the order of commands does not matter. The exception is a closure, which removes the openings within it. Otherwise `close` would be confirmed while a part of its network stayed open.
- **Opening 0.0.0.0/0 is refused.** By that rule it would open nothing, and the operator would believe otherwise.
- **Both directions are closed.** A call from a closed network would otherwise give the VM a way to send there.
- **ICMP errors pass**, if they quote an allowed flow. Most routers have private addresses, and path MTU discovery needs them.
- **The upgrade opens nothing by itself**, since it cannot tell a package mirror from a management port. `upgrade-check` reads the old filter's records and the tenants' rules instead. A network that is opened between the controllers' restart and the agents' lost 0.09 s in the upgrade's test, the same as a public one. The public addresses that hosts had reported stay closed.

## A host was a router

The agent turned `ip_forward` on, so any neighbour could route through a host into its other networks.

| option | result |
| --- | --- |
| A drop in nftables' forward hook | `nft flush ruleset` opens it until the agent looks, and for good while the agent is away. |
| Routing rules for each uplink, which lead only to the gate | Tried first. A rule that is added with no priority, as by `wg-quick`, goes before them and opens the host. |
| Those rules at priority 0 | Later rules would all get priority 0 too, in the opposite order to the one that `wg-quick` relies on. Not tried. |
| **Both guards** | Chosen. With fixed priorities, one earlier rule and any later flush still opened the host, so the agent also keeps its rules ahead of all others. The routing rules are marked as the kernel's, because systemd-networkd deletes other rules that it did not make. |

An agent must know which devices its predecessor turned on. At first it read that from the rules, so if they were flushed during a restart it took the forwarding for the operator's, and never guarded it again.
The mark is now the setting's own value, 7704, which cannot be lost while the forwarding stays. It also solves Docker, which a guard would break: turning `ip_forward` on overwrites every device's value.

## A host inside a pool

[Release 0.3.1](../bugs/filter/pool-holds-a-machine.md) only reported such a host, so as not to darken one that worked. Now a join at a new address in a pool is refused, and a host that is there already stays.

## A firewall that passes nothing

Docker sets the forward policy to drop when it is the one to turn `ip_forward` on, which it now always is. VMs then lost the outside while `status` passed.
Reading another program's rules would be a guess, so the agent counts VMs' packets before and after them. Counting alone would let a tenant fail `status`, by sending only what the operator blocks on purpose. So the fault also needs a chain that drops by default and has never passed a VM's packet.
