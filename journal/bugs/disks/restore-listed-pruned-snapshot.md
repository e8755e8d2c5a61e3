# After a restore, a recovery gave a disk up for a snapshot that had been pruned

Found by a test of release 0.6.0, on the real programs.

**How it showed.** A snapshot that was pruned after the backup was listed as ready. A drain chose it, and left the VM failed.

**Cause.** The backup's list was believed, whatever its age.

**Fix.** A restore counts the slots that have passed since the backup, and marks as `MaybeLost` each snapshot that its schedule would have pruned in those. That goes by the restoring machine's time of day. [Hosts then look](restore-refused-whole-snapshots.md) for every snapshot. Later snapshots stay unlisted.

**Tests.** `TestNoDiskIsGivenUpForASnapshotThatHasBeenPrunedSinceTheBackup`.

**Cost.** If the cluster was down for all that time, the snapshots are whole, and a recovery waits until a host has found one.
