# A tenant was given a host's address

*The rejection below is superseded by [Closing networks, not addresses](../../decisions/closed-networks.md#a-host-inside-a-pool).*

[Bug 54](../../bug-numbers.md). Found by a model tester of the packet path, and by one that tried public reports here.

**How it showed.** `pool add` took a block that held the hosts' addresses, and a host could enrol inside a floating pool. A tenant then got such an address, its host or the routers sent that machine's traffic to the VM, and other tenants' flows stopped.

**Cause.** Only a new floating pool was checked against hosts, and nothing checked a machine against the pools.

**Fix.** Every pool is checked. A host names its address when it enrols, and it or a controller is refused inside a pool. Since a machine can still move there, and old pools stay,
each draw of an address passes over those of machines too. If a machine comes to an address that a tenant has already, `status` names both.

**Tests.** `TestAPoolThatHoldsAHostIsRefused` and `TestNoTenantIsGivenTheAddressOfAMachine`.

**Cost.** A change that draws addresses reads the list of hosts once. Enrolment has an optional field, `address`, which a 0.3.0 controller refuses.

**Rejected.** To refuse the lease of a host inside a pool would have darkened hosts that work today.
