# A census skipped a host that had never started

Found by a model tester of the operator's tools, before the release.

**How it showed.** A host was enrolled before a backup, and first started after it. A VM got another disk, and moved there. After a restore, its old disk booted without waiting for that host.

**Cause.** A restore asked only the hosts that the backup knew to run guests.

**Fix.** In a cluster that has disks, it also asks those that have yet to say what they run.

**Cost.** Such a host must start, or be declared off, before guests that are off boot.

**Test.** `TestACensusAsksAHostThatTheBackupHasNeverHeard`.
