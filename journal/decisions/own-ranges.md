# Tenants' own ranges: an address in one is a VM's or nobody's

## The problem

Tenants could not choose their addresses, and much of the code took an address to be unique. A trial gave two tenants the same addresses on the same hosts. Traffic between VMs and floating addresses already worked. Five things did not: one twin lost its masqueraded answers, a tenant's choice cut its host off from a machine, a packet for a deleted VM left for an opened network, a stranger reached a VM's own address, and a barrier left out a responder's host. Each now has a conformance case or a property test.

## The design

A range is a fact in its tenant's table, and counts if any version of the window has it, as a block does. Controllers keep each VM inside the ranges for its whole life, or outside them all. A binding that is steady over the window is therefore in a range exactly if its address is, and filters need no mark on it.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does a filter know that a VM is in a range? | By its address and the table. | A mark on the binding. A packed VM has no spare bit, so each such VM would take the wide form on every host of its tenant. |
| How does a host know to make no route? | From the VM's spec, kept in the port's alias. | From the policy. A port can exist before its tenant is loaded, and the route would then come late, or be wrong for a while. |
| How does the ledger keep these addresses from the pools' free list? | It notes, as a binding ends, whether a range held it. | By asking whether a pool holds the address. A range may lie over a pool. |
| What if a range holds the resolver? | The query passes by a rule for anywhere, or for its name. | To ignore ranges. `egress any to 10.0.0.0/16`, written for the tenant's own VMs, would then let any query out. To judge a stand-in address. Adding a range could then grant, which no barrier would wait for. |
| What if a router's address lies in a range? | Its ICMP error passes with its flow. | To drop all from such a source, as for pools. Hosts and routers have private addresses, so path MTU discovery would fail. |
| Which address does a new VM get? | The next after the last that was drawn. | The lowest. Guests that cache a name would meet the next VM sooner. |

A range over a pool's address waits until hosts have cleared the tenant's last VM there. A VM of the range could otherwise take the address within the same window, and it would never return to its pool.

## What it costs

A packet with the outside makes one more lookup in its tenant's store for each check, and a search of one small tree if the tenant has ranges. A packet between VMs makes none. The rates have not been measured. The program keeps its depth of calls, and loads on Linux 6.1.

## What went wrong on the way

The simulation's first runs raised nine alarms in sixteen seeds, and none was the filter's. The checker did not know that a wildcard opens no private address, since no earlier run had given one. The record's lists lacked the new addresses. And probes went to the half of the pool that hosts had yet to learn, since VMs in ranges now had those addresses.

New fields changed what the state's random histories draw. One then showed an older bug: a change of limits did not reach the target of a live move.

## What a second reading found

It looked for every place where an address alone stands for a VM, and found no leak in either filter. It found five faults elsewhere.

| fault | mend |
| --- | --- |
| The guard against a block list that covers a tenant's own VMs went by the pools alone. | It also goes by the tenant's ranges. |
| `audit --address` left out what a pool's VM did with an address that a range later held. | For such an address it filters the tenant's whole trail. |
| A change of ranges went through all the tenant's VMs, as did a create in a full range, and each was charged as one edit. | The first leaps over the ranges that stay. The second is charged for the VMs that it passes on average. |
| Two `palisade_range` resources could have one range, and the destroy of one took it from both. | A create refuses a range that the tenant has. |
| Terraform's search for leaks knew no ranges, and took it that no rule for one address can match a new VM. | A flow with the outside needs each range that holds it to be gone or yet to come, and a new VM has the address that it asks for. |

That search takes a new VM to depend on the plan's new ranges, although a provider cannot see whether it does. Otherwise every first apply would warn.

Seeds 83 and 105 of 120 once had a VM call its own address, and each reported a needless drop of its answer. The record names a flow's ends by their VMs, so it cannot describe such a flow, and the simulation's other probes have always left it out. The calls after a lookup now do too. A conformance case shows instead that such a packet reaches its sender alone, and only by the rules.
