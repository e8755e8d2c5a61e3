# A flooded host sheds the tenant

## The problem

A lease is for all of a host's tenants, and a barrier must end in 5.5 s. So a host that needed 4 s for one tenant's changes went dark for all.
Admission cannot prevent that, since it must let revocations in, and cannot tell a slow host from a dead one until it has answered.

[An earlier try](../bugs/overload/tenant-swamps-slow-host.md#one-change-that-takes-4-s) had the host give up after 2.5 s by its own clock. It was dropped, because it denied flows that would have lost nothing, and did not help a host that was silent inside its filter.

## The decision

The host denies the tenant, acknowledges, and loads it again. The earlier try's case no longer comes to that: [a pull's window grows](pulls.md), so the same far host takes 16,000 replaced rules in time.

| who decides | outcome |
| --- | --- |
| The host, by its own clock | If the controllers' link is what is slow, every host sheds at once, and asks for a snapshot too. It would also shed in an outage. |
| The host, once its lease is nearly over | The fence comes first. It is kept as a second trigger. |
| **The replica, which knows whether the leader will fence** | Chosen. Scripts hold it to shedding nothing in an outage, or while every host is late. |

Silence is bounded by strides. The host times each large update, and takes only as much of a tenant as it can apply in 400 ms, or 28 KB if that is more.
A lower limit would starve a host whose cost is for each update and not for each byte.

In the simulation, a host that is silent while it works keeps its lease and its session under floods of five and eight times what it can apply. Before, five times fenced it, even with admission's window.
A change of 512 KB over a link that needs 8 s for it costs only its own tenant.

## A shed tenant's grants

A grant cannot be true, bounded in time and harmless to the host's other tenants all at once.

| option | outcome |
| --- | --- |
| Wait for a lease's time, as for a tenant that is new to the host | The answer is wrong after that, since these VMs run. A mutant keeps it. |
| Fence the host if the load takes too long | Not built. One tenant would darken the others, which is what shedding is there to prevent. |
| Confirm, and name the host in the answer | Not built. Each shed would have to be logged before the confirmation, and a program that reads only the stage would still be misled. |
| **Wait for the load** | Chosen. Only the tenant that caused it waits, and only its grants. A host that dies meanwhile is waited out as usual. |

The filter's memo says that some tenant is shed, or a restarted agent would take it for a new one. `explain` had the same wrong answer, and now reads the host's logged fault.

The checker sees sheds in the filter's updates. On 12 hosts with one slowed by 800 ms, a load ended 0.6 s after the fault, and those drops counted against a host that had never lost its lease. It now has the 5 s that a dark host has.

The checker also let a grant wait for the load for as long as the fault lasted, so a load that never ended would have passed. It now allows 30 s in all, however often the host sheds the tenant. That is the patience for a mass fault, and enough for 512 KB over 140 kbit/s.
The product still waits for a slower host, for the reasons in the table, and the manual lists that as a gap.

This is the only case that we found in which Bounded wait gives a faulty host longer than release 0.3.1 did. That release confirmed such a grant in 5.5 s, by darkening the whole host.

## Wrong guesses

- **That the replica should name the oldest version owed.** A host that creeps forward is past it by the time it hears, and was fenced. It names the newest that is 2.5 s old.
- **That a tenant which is behind for long is the cause.** On the real programs, a slow host shed six small tenants with the flooding one, since the partial updates had left them out too. A tenant is now shed only if its own changes are cut by the stride, or are over 56 KB and will not arrive in time. A host that is only late is fenced, as before.
- **That a shed tenant's grants need not wait for that host,** as they do not for a dark one. They were then called enforced while a host with a lease, whose VMs showed as running, dropped their packets.
- **That a host need be told only once the leader is ready to fence.** A new leader is that 4 s after its election, and fences at the same moment, so a host that asks once a second often heard too late. One of 3,000 seeds with many slow pulls showed it, once such a host counted as healthy. It is now told 1.5 s before.
- **That one stride for each update was enough.** Five updates were queued, and each took its stride. A tenant that is already behind takes its strides only from pulls.
- **That the host should load again at once.** The snapshot then held the old rules and the change, four times the size. The host waits 100 ms for the floor to move, and the shared snapshot is built again once it has.

Two further triggers came later, when [a slow host lost its lease](../bugs/leases/slow-host-lost-its-lease.md).

Later still, the threshold of 56 KB [proved too high](../bugs/overload/feed-darkened-slow-host.md), and strides from pulls alone [too slow](../bugs/leases/rare-seeds.md).

## What is left

- The host's other tenants wait up to 2.5 s for their confirmations, though their changes are applied at once.
- One change is applied whole. The kernel filter builds its trees beside other updates, but a filter that then needs over a second for it can still be fenced.
- A shed costs its tenant the whole time of a load. To keep the old table and go on with the changes would be quicker for a large tenant, but each filter would need a way to deny a tenant that it holds.
