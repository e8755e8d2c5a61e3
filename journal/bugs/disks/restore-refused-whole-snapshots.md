# After a restore, a recovery refused snapshots that were whole

Found by a test of the fix for pruned snapshots, on the real programs.

**How it showed.** The controller and a host were lost just after a backup, which was restored more slots later than the schedule keeps. Nothing had been pruned, yet `host drain --from-snapshots` recovered no VM until somebody had created a VM from each one's snapshot. A snapshot that was deleted by hand after the backup still passed for sound.

**Cause.** The restore guessed from the backup's age, and nothing looked in the repository.

**Fix.** A restore has hosts look for every snapshot, with the chores that follow a move of the repository. One that is found loses the guess's doubt, and one that is lacking is marked `MaybeLost`. The guess still holds until then, because the search takes 16 series a second, and to doubt all snapshots meanwhile would hold up a large cluster's recoveries.

**Tests.** `TestAfterARestoreOnlyTheSnapshotsThatAreLeftAreSoundAndRecoveredFrom`.

**Cost.** Each manifest is read once after a restore. `Presence` has a new value.
