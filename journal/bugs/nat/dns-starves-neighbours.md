# Five tenants' DNS left their neighbours few ports, or none

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** Five tenants each asked one resolver 10,000 things. Of 40 later tenants on that host, ten got no answer, and one's answers went to its wrong sockets. After 30,000 closed connections to one server, a sixth tenant could hold 32.

**Cause.** A finished flow keeps its port from other tenants for 3 minutes. The last ports were kept for classes of tenants, which a third of one class found taken.

**Fix.** [Each tenant has private ports](busy-vms-streams-go-to-another-tenant.md), and the classes are gone. A tenant with few ports is refused, and that is counted, before it reuses one that has waited under 2 s for its first answer.

**Tests.** `TestEveryTenantHasItsPrivatePorts` and `TestPrivatePortsAreDealtEvenly`.

**Cost.** As there. Neighbours can still bring a tenant down to its private ports towards one service: an address has only so many.
