# A test of the upgrade took the old release's log for the new one's

**How it showed.** `TestAnUpgradeOfThreeVoters` failed in 4 runs of 12 on a busy machine, with "an old log is gone before every voter has the new one".

**Cause.** The test waited for two controllers to log that they had started. Their folders were copies of a 0.5.0 cluster's, whose logs said so already.
So it looked for the old Raft log in its new place before the import had moved it there. Nothing had been deleted.

**Fix.** The copies begin with no log of messages.
