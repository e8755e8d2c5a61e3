# What a host's counts of bytes can lose

**A power cut.** A packet to the outside is counted only on its own host. An exact count would hold each packet until a sync, which costs milliseconds for each one. So hosts save every 2 s, the report marks the VMs of a host that lost power, and the guarantees state that bound as an assumption.

**An agent that ends as a VM does.** The filter read an ended port's count into memory, and retired its room in the background. The known fault was that a kill before the next save lost that count.
Reading the code for that showed a worse one. The tally dropped the port from its file at that save, but the room could still be in the kernel, since a retirement that is unfinished at exit is left to the next agent. That agent found the room, knew no earlier reading of it, and added all the port's bytes a second time.
Both faults come from two records of one fact that are removed in no fixed order.

| option | result |
| --- | --- |
| Save inside the call that unplugs | It puts a sync under the filter's lock, so a stalled disk would delay revocations. |
| A pinned map of last readings | It changes the filter's layout, and still needs the order below. |
| **Hold the room until the count is saved, and keep the port in the file until the room is gone** | Chosen. Either record then outlasts the other, and a repeated reading adds nothing. |

At most 128 rooms wait for a disk. Past that a count is only in the agent, and a kill marks it as incomplete.
`TestAnEndedPortIsBilledOnceWheneverItsAgentIsKilled` kills after each subset of the steps.
