# Maintenance missed a guest while its dead agent's lease lasted

Found by a model tester of [the fix before it](maintenance-misses-discarded-guest.md), before the release.

**How it showed.** A host's agent was killed. Within 5 s its disks were discarded, and `host maintenance` was asked for. That succeeded while a guest ran there.

**Cause.** The command looked once, when the host was still expected to erase the disk. The disk became kept during the wait.

**Fix.** The host's record lists the maintenances that count on such an erasure. Those that are not yet done fail when the disk is kept instead.

**Rejected.** Failing at once. A maintenance that discards disks would then fail on every sound host.

**Test.** `TestMaintenanceFailsIfItsHostGoesAwayBeforeItHasErasedADiscardedDisk`.
