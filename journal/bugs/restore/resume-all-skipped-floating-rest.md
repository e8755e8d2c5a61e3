# A restore with `--resume-all` gave a floating address back with no rest

Found by a model's reading of the manual, which admitted it.

**How it showed.** An address passed to a second tenant after the backup. The restore put it straight back on the first tenant's VM, which got the second one's callers.

**Cause.** [The doubt](restore-returned-floating-address.md) was raised by the command that suspends everything for a review, which the flag leaves out. But a host's word settles that doubt, and the operator's review has no part in it.

**Fix.** The restore itself raises it. A host that cannot vouch no longer loses its addresses if the rest is zero, since that only cut their connections.

**Cost.** With the flag too, the floating addresses of a host that has rebooted or had no lease now rest, as do those on no VM, until the operator shortens the rest.

**Tests.** `TestARestoreWithNoReviewAlsoLetsFloatingAddressesRest` and `TestARestoreDetachesNoFloatingAddressForARestOfZero`. `TestAfterARestoreEveryFreeAddressMayHaveBeenInUse` had let a tenant release such an address and take it back at once, which is the same leak. It now expects a refusal.
