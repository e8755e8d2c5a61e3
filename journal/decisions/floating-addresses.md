# Floating addresses

What this page says of the wall, and of VMs' calls to floating addresses, is superseded by [Public addresses](public-addresses.md).

Release 0.2.3 gave the outside no way to find a VM, and two VMs on one host could not both send ESP to one gateway: behind the host's one address, a protocol with no ports has nothing to tell them apart.

## The fact

| design | verdict |
| --- | --- |
| A second binding of the VM, with no groups | It needs no new edit, and the ledger would free it. But a filter needs the way from the VM to the address too, two bindings would share an id, and every host of the tenant would be woken. |
| A table of its own, with its own barrier | A second copy of the window's argument. |
| **A field of the VM's binding** | Chosen. `Table.Floating` gives it only if it is the same over the whole window, which is all that keeps two VMs from holding it. |

A floating pool is a pool like any other to hosts. So the wall needed no code: a VM's packet to a pool address that is no VM of its tenant is dropped, and so is a packet from outside whose source
is in a pool or is a host's. The second rule stops a packet that a router turns back. It cannot stop a proxy outside, and nothing could.

Between tenants the window is no help. A released address carries its tenant and version, and is passed over until that tenant has no unconfirmed change so old. What a change releases does not count towards
its quota, or one change could take and release its way through a pool.

## Which address a packet leaves from

The first plan was to translate every packet, with no state. That breaks every connection that the VM has when the address is attached, and the replies to callers who reach its own address
by routing. Both are needless drops. So the flow's record keeps the address that it was opened under, in bits that a flow with the outside does not use.

Keeping it for all flows was wrong too: a steady stream of ESP or WireGuard would never leave the host's address, which is the very case to fix. Whatever can open a flow therefore leaves from the present address.

A VM's packet to its own tenant's floating address is dropped. To deliver it, the reply would have to be translated at a host that keeps no record, which takes a new mark in the tunnel. That was not built, and `explain` names the address to use.

## Routes that end with the lease

An IPv4 route cannot expire. These were weighed, and only the last was built:

| way | agent killed | agent frozen | agent restarts |
| --- | --- | --- | --- |
| The agent deletes them | they stay | they stay | kept |
| Routes to a tun device that the agent holds open | gone | they stay | **gone** |
| A watchdog process | gone | gone | kept, with one more process that can die |
| **Routes to a device whose only address has the lease's lifetime** | gone | gone | kept |

The kernel flushes a device's routes from every table when its last address goes. It sends no notice of those routes, so BIRD must scan. It checks lifetimes about once a second, and they are whole seconds,
so the agent rounds up: a route that stays a little long only draws packets that the filter drops. The device was to be a dummy one, but the test machine's kernel had none, so it is a veth pair.

No promise rests on the routes. A stale one leads to a host that has dropped the address or has no lease.

## A dead host withdraws nothing

Every early test stopped the agent and left BIRD running, so the route always went with the lease. Cutting the whole host off showed the gap: the move was enforced in 5 s, and 30 s later the router
still sent to the dead host. Its BGP session lasts for the hold time, 240 s by default, and of two equal routes it prefers the lower router id. That is the very case that a floating address is for.

| way | verdict |
| --- | --- |
| A hold time of 6 s, in the shipped `bird.conf` | Chosen. A session takes the lower of its ends' times. It is just over the lease, so a host is not given up sooner by its router than by the cluster. |
| BFD | Quicker, but the move waits for the lease anyway, and the router needs more set up. Not built. |
| A route's preference from the version of its attachment | The newest holder would win at once, with no timer. It needs the operator's routing policy to honour it. Not built. |

With that (b57764c), `curl` reaches the new VM 5.1 s after the cut, in three runs of three. A session that has timed out is then refused for 60 s by BIRD's default, at both ends, so the host
that came back could announce nothing. The host's end is in the file, and the router's in the manual.

## The host's own route

A host also needs a route from the address to its filter. That was made in the background with the announcement, on the argument that no router sends anything before it hears.
The audit found the flaw: in a move between two VMs of one host the router has nothing to learn, and an answer was lost 31 ms after the confirmation, while the route was being removed and made again.

Routing whole floating pools to the filter would need no call at all, but hosts do not know which pools float, and a host could then reach no floating address itself. So the update makes the route (bdf823e): two
netlink calls for each address that arrives, under a lock that no slow work holds. It follows the head and not the floor, so a move within a host never removes it.

## Removing a pool

A removed pool's addresses are the outside, which any tenant's rules may allow. A host that still had one for a VM would then let another tenant through. So a pool goes only when each address
could be given to another tenant: the same test, and no new barrier (e4ed142). That serves VMs' pools too. The state keeps a removed pool's block and versions, for `explain --at`.

## Figures

One run each, of 02c2046 or just before it, on a shared 32-core VM with Linux 7.3 while other work ran. The routes are from `TestFloatingAddresses` with a loop added, and BIRD 2.0.12.

| | |
| --- | --- |
| From `floating attach` returning to the router's new route | 4 and 20 ms, in two runs |
| From killing the agent to the router's loss of the route, five times; the lease is 5 s | 6.4 to 6.5 s |
| From starting it again to the route | 0.17 to 0.22 s |
| TCP through the address, each way; with checksum offload off | 7.1 and 7.3 Gbit/s; 1.3 and 1.7, with no wrong checksum |
| `floating attach` as a move, until enforced, on six userspace hosts, ten times | 21 to 61 ms |

The two filters agreed on 60 random streams of 3,000 steps that move two addresses about. In 2,000 seeds of the simulation no packet was judged wrongly, and an address passed between tenants in 213. It catches three mutants:
an address that moves before the floor, one that is reused at once, and a flow that outlives its address.

## A released address rests

Callers go on using an address after its tenant has let it go, because of DNS caches and allow-lists. Another tenant could take it at once, and get their traffic.
It now rests for an hour, which the operator can change. Its last tenant may take it back meanwhile.

A rest alone would let one tenant drain the pool, by taking and releasing in a loop. So an address at rest counts towards that tenant's quota when it asks for another one.

The rest was first kept only in the pool. To widen a pool the operator removes it and adds a larger one, which handed the address to another tenant at once. Rests now outlast their pool.
