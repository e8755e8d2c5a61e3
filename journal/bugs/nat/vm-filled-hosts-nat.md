# One VM filled its host's table of flows, or took all its ports

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

[Bug 52](../../bug-numbers.md). Found by a model tester of the packet path.

**How it showed.** A VM that opened and closed connections filled the host's table, and neither its neighbours nor the host could connect. One that sent 64,512 queries took every port towards the resolver.

**Cause.** `connlimit` does not count closed connections, and ports had no shares.

**Fix.** [A mapping belongs to a place in its VM's room](next-owner-inherited-nat.md), so a VM has no more than it has places, and none is in the host's table.
The ports to one service are in groups of 32, and a tenant takes a free one only while it has fewer of the group than are free. Beyond that it reuses its own longest idle flow that is no open connection.
At first a tenant with no part of a full group took another's flow, which [sent answers to the wrong tenant](answers-went-to-another-tenant.md).

**Tests.** `TestTenantsShareThePortsToOneService`. `TestAVMMasqueradesOnlyItsShare` now counts mappings, and requires that the host tracks nothing and that a flood of datagrams is not refused. Its bound is the room's places, twice its records: any lower one would refuse a flow that has a record, which was [bug 53](../../bug-numbers.md).

**Cost.** A tenant alone gets half of the ports to one service. Tenants that hold all that they can to one service leave later ones few: an address has only so many ports.
