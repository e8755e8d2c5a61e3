# A change that was pending in a backup never shows when it was enforced

Found by a model tester of the core.

**How it showed.** After a restore its entry had neither `enforced_at` nor `pending`.

**Cause.** The search for its confirmation stopped at the versions that a restore skips.

**Fix.** It goes on past a gap that ends in a restore.

**Tests.** `TestWhatWasPendingInABackupGetsItsTimeOfEnforcement`.

**Cost.** None.
