# A second restore ended a public pool's rest

A model tester of the core suspected it from the code, and the case `second-restore-ends-pool-rest` showed it. 0.4.0 had no rest after a restore at all.

**How it showed.** A public pool was added after a restore, and so rested. A backup was then taken and restored, and a VM got one of its addresses at once.

**Cause.** A pool rested only if it was added after the latest restore.

**Fix.** The state notes the restore that began the rest, and one that comes during the rest keeps that note.

**Cost.** Such a pool rests for the whole of the second hour, however late its backup is restored.

**What the fix broke.** A restore by 0.4.0 leaves no such note, so an upgrade before its hold had ended let every public pool rest. A model tester of the fix found that. With no note, the latest restore now counts.

**Tests.** `TestASecondRestoreEndsNoPublicPoolsRest` and `TestAnUpgradeInARestoresHoldRestsNoPoolOfItsBackup`.
