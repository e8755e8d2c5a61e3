# Maintenance misses a guest on a discarded disk

Found by taking the excuse for abandoned disks out of `TestMishapsBreakNoPromises`, and repeated on real processes. Release 0.4.0 has it too.

**How it showed.** A host's agent was killed, and the host was drained with `--discard-disks`. `host maintenance` then succeeded, though the guest still ran on its kept disk.

**Cause.** `strayGuestOn` goes by the sign `Occupied`, which a silent host never sends.

**Fix.** A disk that is discarded while its guest may run is marked, and so is one that is kept after an undecided handover. Maintenance fails until the host, knowing that the disk is kept, has reported on it, or is declared off.

**Rejected.** Starting such a disk with the sign itself. That would fail the very drain that recovers a dead host's VMs, and a report from before the host had heard would clear it.

**Cost.** The hosts' protocol has one more field. A guest whose disk is being deleted is still not waited for.

**Tests.** `TestMaintenanceFailsWhileAGuestMayRunOnADiscardedDisk`, and the simulation, which now excuses only a disk that someone asked to have deleted.
