# A relayed host never stops or deletes a VM

*Superseded by [One way to pull](../../decisions/pulls.md).*

Found by a model tester of the core, after 0.3.0.

**How it showed.** A host reached only witnesses. A VM there was deleted and ran on, dark. Another was stopped, and passed traffic for as long as the cut lasted.

**Cause.** The list of VMs came only by a pull over TCP, and witnesses relay only datagrams.

**Fix.** A host that is cut off also *fetches* each pull: it asks one replica, through a witness, for the same answer in sealed parts of 1 KiB, 32 at a time.
The replica makes that answer after a read, as for any pull, so leases rest on nothing new. Witnesses of 0.3.0 relay both ways unchanged.

**Tests.** `TestAPartitionedHostFollowsItsVMs`, and the simulation's seeds must take that path.
`TestAPartitionedHostTakesNoNewVM` now also accepts that the host runs a VM which was placed just before the cut was known.

**Cost.** One optional part in an acknowledgement, and one in an update. A replica keeps up to 128 answers, and makes none while it holds 128 MiB of them.

**Not taken.** A TCP tunnel through the witnesses needs a new port on every host. Putting the VMs in updates would leave large changes and new tenants out.

**What is left.** Consoles and commands in guests still need TCP, so such a host is still given no new VM. One that reboots has no keys, and needs a controller.
