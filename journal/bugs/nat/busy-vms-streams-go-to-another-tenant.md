# A busy VM's streams went to another tenant

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

What was left of [bug 6](../../bug-numbers.md), and the design that also ends [starved neighbours](dns-starves-neighbours.md). Never released. Found by a model tester of the masquerading in the filter's programs.

**How it showed.** A VM made more flows in 3 minutes than it has records. Of 200 streams that a server went on sending to its oldest ports, 32 reached another tenant.

**Cause.** A rest takes memory, so a VM had only so many. Past that its ports were freed at once.

**Fix.** Each tenant has up to 128 private ports, from a range of their own, beside the shared ones.

| what holds | why |
| --- | --- |
| A port that one tenant used towards a service goes to no other until it has rested. | A mapping is removed only once its rest is stored. A private port's rest is a word in an array, and any other's an entry that only time removes. |
| A tenant is sure of its private ports towards every service. | No other may take them. |
| A tenant that floods harms only itself. | Its entries are counted. Past its allowance it takes no free shared port, and goes on with private ones, whose rest takes no memory. |

The gate checks who holds a port under that port's lock, so no safety rests on how the agent deals the blocks. The agent's removal of old entries now takes that lock too: it could delete one that had just been renewed.

**Rejected, on paper.**
- Only static blocks. They would delete the entries, but a host with 300 VMs would give each 54 connections to a server, where 0.3.0 gave thousands.
- Blocks that change hands on demand, for all peers at once. One tenant's 8,000 connections to its server would cost the others those ports to every server, and a scan from outside would keep every block at rest.
- To refuse a VM past its allowance. A crawler's new flows must push out its old ones ([bug 53](../../bug-numbers.md)).
- Private ports first for all. A resolver's queries would have 7 bits of port to guess, not 14.
- Private ports for each VM. One tenant's many VMs would take them all.

**Tests.** `TestABusyVMsPortsRestToo`, `TestPrivatePortsRestWhenTheyChangeHands`, `TestATenantWithNoAllowanceKeepsToItsPrivatePorts` and `TestAnAllowanceComesBack`.
`TestAVMMasqueradesOnlyItsShare` again holds a flood to the VM's records, in what it shares with others: shared ports, in use or at rest.

**Cost.** The host gives up ports 61440 to 65535 too. Three more pinned maps. A tenant with its whole share searches its private ports for each new flow.
Anyone who goes on sending to a private port that rests keeps it from its next tenant, so the agent deals other blocks first.
