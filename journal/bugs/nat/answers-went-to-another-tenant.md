# One tenant's answers went to another

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** Twelve tenants of a host each had 4,000 UDP flows to one server. About 1,400 answers for the first reached the later ones.

**Cause.** In a full group of ports, a tenant took another's longest idle flow, though its record lived.

**Fix.** No tenant takes another's port. So that a latecomer still finds one, groups and tenants are in 16 classes, and a group's last two ports are for its own class.

**Test.** `TestNoTenantTakesAnothersPort`. `TestTenantsShareThePortsToOneService` holds as before.

**Cost.** After four tenants have taken all that they can towards one service, each further one has about 32 ports, and shares 64 with its class. A third such tenant of one class is refused. A refused flow costs 16 groups' searches, not 8.
