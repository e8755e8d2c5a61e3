# A pool or an opening uncovered a machine in a closed network

Found by a model tester of the operator's tools, as `joined-host-address-not-recorded`, `pool-holds-hosts-second-address` and `controller-joins-bound-inside-pool`.

**How it showed.** A host was enrolled in a closed network. Before its agent ran, that network was opened, and VMs reached the host. A pool could hold that address, or a host's further one, which a tenant was then given.
A controller could join with a bound address that a VM had.

**Cause.** The state knew a machine's address only if it had to be barred at that moment. The check of a joining controller read only its advertised addresses.

**Fix.** A host's record has the address that it is to join from, and its further addresses in closed networks. A pool that holds one is refused, and draws pass over one that a host gains later.
The command that opens a network bars them in the same version. The state machine checks all of a joining controller's addresses.

**Rejected, on paper.** To give every enrolled host a route at once. The fleet would be told of each enrolment, with none of the pacing that joins have.

**Cost.** Up to 64 more addresses in a host's request, which is a new field of the protocol. A host's further ones beyond those are not known.

**Tests.** `TestNoPoolOrOpeningUncoversAMachineInAClosedNetwork`, `TestNoVMGetsAnAddressThatAHostHasGained` and `TestNoControllerJoinsBoundInsideAPool`.
