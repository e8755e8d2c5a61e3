# Maintenance misses a guest on a discarded disk

Found by taking the excuse for abandoned disks out of `TestMishapsBreakNoPromises`, and repeated on real processes. Release 0.4.0 has it too. **It is open, and no fix has been tried.**

**How it showed.** A host's agent was killed, and the host was drained with `--discard-disks`. `host maintenance` then succeeded, though the guest still ran on its kept disk.

**Cause.** `strayGuestOn` goes by the sign `Occupied`, which a silent host never sends. A disk that becomes kept while its guest may run could start out with that sign.

**Test.** `TestKnownMaintenanceMissesAGuestOnADiscardedDisk`. The simulation's `checkNotEmptied` excuses such a guest until it is reported.
