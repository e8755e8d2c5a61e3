# Names

*What this says of doubt and of listing groups is superseded by [Names without guesses](names-without-guesses.md).*

Tenants had to copy addresses into their VMs, and an address is reused within milliseconds of its VM's deletion. Names had to cost the link and the agents nothing while unused, work in an outage, and never give an address that has passed on.

## Where the names are

| design | verdict |
| --- | --- |
| Every host of a tenant gets all its names | A name takes up to 63 bytes, beside the 22 of a binding. For a tenant of 100,000 VMs that is up to 6 MB in each agent, and in each cold load. Not built. |
| A hash of the name in each binding | It takes 8 bytes, and would answer every name in an outage. But the kernel's cell is full, and an index by name would double a tenant's memory there. Not built. |
| Ask a controller, and cache the address for some seconds | It gives a reused address. To poll from 12,000 hosts would also keep that many TLS connections open. Not built. |
| **Ask once for the id, and take the address from the filter** | Chosen. The barrier that frees an address already covers every answer, and nothing polls. |

What the bindings do not show is a rename. So a rename is now an op of 9 bytes, which tables ignore and the agent's book heeds. It counts as a grant, so it holds no floor back.
An answer that a rename overtakes, a tenant that is loaded anew and a saved name are all *in doubt*: they are asked for again, and used only if that fails.

The price is a question to a controller at each name's first use on a host, and a TLS handshake if that host has asked nothing for 5 s. That has not been measured at a region's size. If it shows, the question belongs in the link's sealed datagrams.

## Groups

Members come from the bindings too, by a look at each of the tenant's VMs. For 100,000 that takes 3.5 ms (`BenchmarkListAGroup`, on a busy machine), under the lock that updates need.
The first version listed a group again after every edit, at most five times a second. That is under 2% of one host's time, but a barrier waits for the slowest of thousands, so nearly every one would have met a listing.
Now a group is listed once, and the list follows the updates. Each address is checked as it is given, so a list may safely hold former members.

## The way to the resolver

| design | verdict |
| --- | --- |
| A packet socket on each port, as DHCP has | TCP would need a stack in the agent, and the lease and the binding a second check. Not built. |
| A socket of the host's, through the gate | The operator's firewall, or a resolver of the host's on port 53, would be in the way. Not built. |
| **A namespace of its own, behind the switch** | Chosen. The program limits each VM before the shared socket, and sets nothing up for each VM. |

With the VM's own address as the source, a late answer or a retransmitted segment would have reached that address's next owner. So the program writes an alias that names the VM's room.

The agent keeps no tables of its own under the kernel filter. To judge a forwarded query it runs the filter's own verdict as a small program, so blocks and expiry needed no code.

## Smaller choices

- DHCP names only the host. With the operator's resolvers as a second choice, a guest that asks all at once, or stays with the one that last answered, would hear that its names do not exist. So guests now have no DNS while the agent restarts.
- There is no search domain, since each name that fails outside would then come back as a question to the controllers.
- A running guest's queries to the operator's resolvers are not intercepted. That would change what an allowed packet does.

## Checks

The simulation trades names between VMs under faults, and holds each answer to the log. It passed 200 seeds, and catches three mutants.
Its first version failed one seed by a fault of its own: it let a VM ask at a host that it had left, where the filter drops the query.

Six VMs flooded one host for 10 s, with a known name, random names, and names for a resolver that never answered. The agent grew from 9 to 14 MB, and used 0.45 of a core, or 67 µs a query.
A seventh VM got all of its 892 answers, the slowest in 51 ms, on a busy machine.

## Many VMs together

At first only each VM had a limit. Then 60 VMs of two tenants each sent their 1,000 queries a second for a group's name, for 8 s, on four cores of a busy machine. A third tenant's VM asked one query at a time.

| | the agent's cores | its memory | the neighbour's answers |
| --- | --- | --- | --- |
| With a limit for each VM | 3.3 | 1,690 MB | 2 of 10 |
| With a ration for the host | 0.54 | 18 MB | all 1,130, the slowest in 184 ms |

The DNS library starts a goroutine for each datagram, and those piled up. The ration is now taken before a query is parsed, also by TCP, where one packet can carry many.
A refusal in the agent would still cost a read, and leave the shared socket full. The kernel has no memory that a tenant's VMs share, so the agent spends the refused VM's own allowance there for the rest of the second.

Questions to the controllers had a limit for each tenant, and so none in all. Only the last of these designs was built.

| design | verdict |
| --- | --- |
| The controller refuses the excess | A refusal costs it as much as an answer. |
| It delays its answers | Hosts give up after 1.5 s, and come back with a handshake. |
| A fixed part for each host | At 12,000 hosts that is about one question a second, also when all others are idle. |
| **It answers, and gives the host its next turn for that tenant** | Chosen. A tenant under its share never waits. Each host still asks once for each tenant before it knows its turn. |

## The shares in full

[The manual](../../docs/tenants/names.md) leaves out these details of release 0.4.0.

| | |
| --- | --- |
| A VM's packets to the resolver | 1,000 a second, and 1,000 at once. `vm drops` counts the rest as `query_limit`. |
| A host's queries | 5,000 a second, which take about a third of a core. A tenant gets half of what the others leave, but at least 20, and a VM a third. A TCP connection, 256 bytes of a query and 32 records of an answer each count as one more. The rest are dropped as `query_limit` too. |
| Queries that wait for another server; TCP connections | 512 and 128 a host, of which a tenant gets half of what the others leave, and a VM a third |
| Names that are new to a host, or that nothing has | 50 a second for each tenant on a host, after a burst of 1,000. A tenant on over 40 hosts shares 2,000 a second among them, with bursts of 16 or more. The rest give `SERVFAIL`. |
| Those questions at one controller | 4,000 a second, of which a tenant gets half of what the others leave. A host that asks beyond that must wait for its next turn for that tenant. The controller gives 1,000 turns a second, and none over 10 minutes ahead. |
| Names that a host keeps | 16,384. The tenant that has the most loses its longest unused. |
