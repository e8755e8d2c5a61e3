# VMs reached an address that a controller had gained

Found by a model's test of 0.4.0 as an operator, in the case `vms-reach-controllers-new-address`.

**How it showed.** A controller listened on 0.0.0.0, and its machine gained a failover address. A VM connected to all three ports there, and `status` was healthy.

**Cause.** The addresses were listed once, at the daemon's start.

**Fix.** The controller lists them each second and updates its record. A lost one lingers for a minute, by the same code as [a host's](hosts-new-address-stayed-open.md).

**Left.** A new address is open until it is recorded and enforced, which takes a quorum and a second or two, unless its network was closed first.

**Cost.** A barrier over the fleet for each change.

**Test.** `TestAnAddressThatAControllerGainsIsRecorded`.
