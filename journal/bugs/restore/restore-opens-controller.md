# In a restore, VMs' packets reached the controller

Found by a model tester of the operator's tools.

**How it showed.** For a moment after a restore, hosts passed VMs' datagrams to the controller's address: about 180 of them with syncs of 50 ms.

**Cause.** A restore forgot the controllers, and so emptied the list of barred addresses. Hosts pulled that list, under their old leases, before the new controller had recorded itself.

**Fix.** The restored state bars the new controller's addresses from the start, and the old ones' until it has recorded itself.

**Test.** `TestNoVMReachesAControllerDuringARestore`.

**Cost.** One field in the restore's command, which is applied before there is a log.

**Rejected.** To refuse pulls until then would have left the updates that come by datagram.
