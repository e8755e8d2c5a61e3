# Names: details

These points are too fine for [the manual's page](../../docs/tenants/names.md).

## Answers

- A stopped VM keeps its name and its groups. A VM in [quarantine](../../docs/tenants/quarantine.md) keeps its name, and is left out of its groups. So a quarantine of the whole tenant empties every group. An empty group gives `NXDOMAIN`.
- A group that does not fit a datagram is fetched by TCP, as resolvers do by themselves. One of over 4,000 members gives a new sample of 4,000 each time.
- A name that only has others beneath it, such as `eu.internal` above, gives an empty answer and not `NXDOMAIN`.

A name follows a creation, a rename, a deletion, a change of members and a quarantine by the time that it is confirmed. A VM that moves keeps its address.
One change can move a name from one VM to another, by two renames or by a deletion and a creation, and the name is never absent in between.

Once any of a tenant's VMs has asked for a group by name, even one that does not exist, each change of its groups' members waits for all of that tenant's hosts.

A name in use follows its holders, even if it passed on just as the outage began. If its VM was deleted or renamed, it gives `NXDOMAIN`.

## Forwarding

The upstream resolvers' answers reach the VM unchanged. The host passes a query on only if the VM could send that query there itself, by the same protocol, or has [a rule for the name](../../docs/tenants/dns-rules.md).

A block, a quarantine or a revocation stops the query, and any answer that is on its way.

The resolvers are always tried in their order, for 2 s each. After one has left a VM's query unanswered, that VM waits only 250 ms for it, until it answers or 30 s have passed.

Once it is delegated, hosts pass on `corp.internal` and every name beneath it, as they do other names, and need no controller for that.
Such a name gives `NXDOMAIN` only if the first resolver that the VM may call says so.

No VM can be given a name in a delegated zone, such as `corp` or `db.corp`. A name that a VM has there already stays its tenant's, and is not passed on for that tenant, even once the VM is gone.

## Limits

| of | limit |
| --- | --- |
| A VM's packets to the resolver | 1,000 a second, in bursts of 1,000. `vm drops` counts the rest as `query_limit`. |
| A host's queries | 5,000 a second, shared. TCP connections, long queries and long answers count extra, and what they take beyond a VM's share comes out of its next. The rest are dropped as `query_limit` too. |
| A host's queries that wait for another server | 512, shared |
| A host's TCP connections | 128, shared |
| Names that are new to a host, or do not exist | 50 a second for each tenant on a host, after a burst of 1,000. A tenant on over 40 hosts has 2,000 a second among them, with smaller bursts. The rest give `SERVFAIL`. |
| Lookups of such names at one controller | 4,000 a second, shared. Beyond that a host must wait for its turn, for at most 10 minutes. |
| Delegated zones | 32, in which VMs can keep 256 names |
| Names that a host caches | 16,384. The tenant that has the most loses its least recently used. |

## How it works

A host keeps only the names that its VMs use. At a name's first use, the host asks a controller which VM or group has it, and caches the id in memory and, before it answers, in `data/names`. It takes each answer's addresses from its own filter at that moment, so [Clean reuse](../../docs/guarantees.md#promises) covers them.
A rename or a VM's creation is a change for all of the tenant's hosts, and tells them the new name. So is a group's creation, once the tenant uses groups' names.
A host that is sent a whole tenant also gets the version of its last rename, and asks again for all its names only if it has missed that. It always asks again for the names whose VMs are gone, after any others, and they give `SERVFAIL` if an outage comes first.

The kernel filter hands queries to a namespace of their own, in which the agent listens. They arrive under an alias for the VM's port, so a late answer never reaches an address's next owner. The simulated VMs of `--filter userspace` send no queries.

Package `internal/core/names` is the definition, and `internal/host/resolver` the server.

## Guests from before 0.4.0

A guest's DHCP lease never ends. So a guest that was running at the upgrade goes on using the operator's resolvers directly, and they know no tenant's names.
It can ask 169.254.1.1 at once, and does so by itself after a reboot or a new lease.
