# A host of over 4,095 tenants could never load a snapshot

[Bug 56](../../bug-numbers.md). Found by a model tester of limits.

**How it showed.** A kernel host with stopped VMs of 4,200 tenants fell behind, needed a snapshot, failed to apply it every time, and went dark.

**Cause.** Each tenant's store has a slot in an outer map of 8,191, and a snapshot needs the new slots while the old are in force. Two more faults used slots up:
they were freed one at a time, each after a wait for the kernel's readers, and those of a failed snapshot stayed taken until one succeeded.

**Fix.** The map has 32,767 slots, and placement gives a host VMs of at most 8,000 tenants. Slots are freed 128 at a time, and a snapshot first gives back those of one that failed.
A new agent puts 0.3.0's arrays in the same slots of the new map, so the old program reads the same policy until it is replaced.

**Tests.** `TestAHostOfManyTenantsLoadsThemAgain`, `TestSnapshotsThatFailKeepNoSlots`, `TestTheStoresOfRelease030AreTakenOver` and `TestAHostTakesNoMoreTenantsThanItCanLoad`.

**Cost.** 0.4 MB on each host, and three more operations in a lookup. A host at the limit takes no new VM. An agent of 0.3.0 would start afresh on the new maps, with no records.

**Rejected.** A limit of 4,000 alone would have left the hosts that are over it dark. To load tenants in batches would have made a snapshot several updates.
