# VMs reached a controller that was restored at a new address

Found by a model's test of 0.4.0 as an operator, in the case `vms-reach-restored-controller`.

**How it showed.** A backup was restored at a public address that no controller had had. A VM connected to its ports for the whole review, and nothing said so.

**Cause.** The address is barred only in the new epoch, which suspended hosts are not served.

**Fix.** `restore` refuses an address that the backup leaves open to VMs, before it writes anything. An operator who has no other address declares with `--firewalled` that a firewall keeps VMs away.

**Rejected.** To wait for the barrier before listening, as a join does: hosts learn of the address only from this controller. To drop VMs' packets at the controller: masqueraded ones come from their host's own address, and the backup lacks later pools.

**Left.** The backup cannot know that a network was opened, or a controller removed, after it.

**Cost.** A restore at a new public address needs a firewall.

**Test.** `TestAControllerIsRestoredOnlyWhereNoVMReachesIt`.
