# A drain never returned if two tenants' guests had floating addresses

Found by a model that followed the manual's loop for patching a fleet, on the real programs of release 0.6.0.

**How it showed.** All guests ran on their new hosts, and the command printed "VMs still starting or stopping" until its timeout.

**Cause.** `stillRelays` asked whether any disk of the former host lingered. When the last one went, only its own tenant's VMs were woken.

**Fix.** It asks about the VM's own disks. At rest, the simulation of disks now wakes every VM on a copy of the state, and wants nothing to change.

**Tests.** `TestEveryDrainEnds`, and the mutant `move-awaits-neighbours-relay`.

**Cost.** None.
