# A controller could be restored at a VM's address

Found by a test of the rule that pools avoid machines.

**How it showed.** `restore --address` accepted the address of a tenant's VM.

**Cause.** The restore asked only whether VMs could reach the address as one of the outside. Unlike a join, it did not look at the pools.

**Fix.** It makes the join's check, even with `--firewalled`. An address that a controller of the backup had is still taken, so that a cluster can always be restored in place.

**Cost.** None.

**Test.** `TestNoControllerIsRestoredInsideAPool`.
