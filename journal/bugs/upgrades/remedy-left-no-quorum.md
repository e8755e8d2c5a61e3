# The manual's remedy for altered folders could leave no quorum

Found by the test of [the recall of maintenances](upgrade-replayed-without-maintenance.md), which followed the manual after two of three controllers were refused.

**How it showed.** With both folders moved aside, no leader was elected. Only they had the last confirmed change.

**Cause.** A voter rightly never votes for a log that lacks what it once had. The manual took one sound controller for enough.

**Fix.** The manual moves folders aside only for a minority. Otherwise it salvages all, and restores one that has the last commit. The steps for a halted controller, to which `status` points, now defer to these at the upgrade, since the halted one may be the sound one.

**Test.** The new steps were run on that cluster. No code changed, so the build has no test of it.

**Cost.** Such a cluster needs a restore and its review.
