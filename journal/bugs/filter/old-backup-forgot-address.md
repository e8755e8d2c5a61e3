# An old backup forgot an address that its host admitted

**Found by** reasoning about the shield, and shown by a story of the simulation. It was the known issue `old-backup-forgets-address`: a backup lacks an address of a host's first list, the host is declared off in the restore, and VMs reach it there from its next boot until it has rejoined.

**Cause.** The addresses of a first list took calls in every boot, though a backup can be older than that list.

**Fix.** Only the address that a host enrolled with outlasts a boot. Every other waits for the cluster's word, as a gained one does. [The decision](../../decisions/shield.md#an-old-backup-forgets-an-address) has the options.

**Tests.** `TestAnAddressOfAHostsFirstListIsShutOnceARestoreHasDeclaredItOff` and `TestOnlyTheAddressThatAHostEnrolledWithOutlastsABoot`.

**Cost.** From a boot until the host has rejoined, those addresses drop calls with a TTL of 48 or less, except from management networks. That concerns callers over 15 routers away and routing peers. `host.json` gains `enrolled_at`.
