# The simulation of live moves relied on given-up disks booting

Found by `TestLiveMovesKeepThePromises`, with seed 8 at 41a76159 and seed 5 at f3da0485. No release has it.

**How it showed.** Once the faults had ended, one VM was never reported running.

**Cause.** In both seeds, a restore made the log forget a handover that the hosts finished: before the restore in seed 8, and 90 ms after it in seed 5. The source's disk then lacks the guest's later writes, and [no longer boots by itself](../restore/salvage-booted-given-up-disk.md). The simulation had passed only through that bug, since its operator never took the step that the manual gives.

**Fix.** The simulation notes the handovers that are open at the restore. Once the faults have ended, its operator accepts the store of each source that gave its guest up in one of those. Every VM must still run, within the same limits. The product is unchanged.

**Rejected.** Booting the disk unasked loses flushed writes. Leaving such VMs out of the last check would not show that they can be recovered.

**Test.** Both seeds fail without the operator's step, and pass with it. The simulation of disks checks that such a disk does not boot unasked.
