# A restore took an altered state without a word

Found by a model's reading, and listed as `restore-skips-fingerprints` and within `altered-state-upgrades`.

**Cause.** Only a controller's start compared a state with its fingerprints, or one of 0.4.0 with its history. A restore saved the state anew, with new fingerprints.

**Fix.** `restore` makes both comparisons, lists the differences, and then refuses `--resume-all`.

**Rejected.** To refuse such a backup. It may be the only copy, and a restore is the manual's way out for an altered folder.

**Cost.** The state is loaded once more, and the history of a backup of 0.4.0 is unpacked into a temporary folder.

**Tests.** `TestRestoreComparesTheStateWithItsFingerprints` and `TestRestoreComparesABackupOf040WithItsHistory`.
