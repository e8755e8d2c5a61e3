# A recovery gave a disk up for one that could not boot

Found by a test of release 0.6.0, on the real programs.

**How it showed.** With two of five hosts off on purpose, a VM was recovered, waited for its note until its old host returned, and had lost its writes. After `set --accept` of an empty folder, another was recovered from a snapshot that was gone.

**Cause.** `RecoveryOf` asked neither whether enough hosts could note the switch, nor why a snapshot was in doubt.

**Fix.** It refuses while most hosts are away, for a VM whose data was discarded, and unless some snapshot is neither damaged nor `MaybeLost`. A recovery that nobody asks for needs a sound one. A schedule whose last sound snapshot falls in doubt takes another at once.

**Tests.** `TestNoRecoveryGivesADiskUpInVain`, `TestNoRecoveryGivesADiskUpForOneThatCannotBoot`, `TestAScheduleReplacesItsLastSoundSnapshotAtOnce`.

**Cost.** After `set --accept`, a snapshot that is in fact whole must be restored once before a recovery takes it.
