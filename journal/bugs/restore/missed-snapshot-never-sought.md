# A restore took whole snapshots for deleted, and never looked again

Found by a test of the search for snapshots that follows a restore, on the real programs. No release had it.

**How it showed.** The cluster was restored while the repository's copy had its marks, but not yet a tenant's folder. That tenant's snapshots stayed listed as probably deleted after the folder had arrived and `set` had been run again, and a recovery refused them.

**Cause.** The search ended for good at the first miss.

**Fix.** `snapshot-repository set` seeks those snapshots again.

**Test.** `TestASnapshotThatARestoreMissedIsSoughtAgainWhenTheRepositoryIsNamed`.
