# Running VMs got no hours during a restore's review

Found by a model tester of backup and restore.

**How it showed.** Two guests pinged each other throughout a review. The report had no CPU or memory hours for that time, and named no gap.

**Cause.** A VM was billed while the log had a session for its host. A restore or an upgrade ends every session, though hosts keep their leases from the witnesses.

**Fix.** The controllers bill only while the host itself says that it has a lease. Where they cannot tell, the sheet marks the VM's time as unseen. Each host records when its VMs ran, and the leader later asks it for just those times. [Usage](../../decisions/usage.md#hours-that-only-the-host-saw) has the design.

At first the leader took nothing of a host's last 15 s, to allow for the call's delay. The end of a review then waited for a second round of the hosts. It now takes all that the host has, and keeps only the rest open.

**Tests.** `TestHoursOnALeaseFromBeforeARestoreAreCounted` in `usage`, and `TestRunsOutliveTheAgentAndLeaveOutWhatItDidNotWatch` in `tally`.

**Cost.** Sheets have format 2. A host with VMs saves its tally every 10 s even if they pass nothing. Agents of 0.4.0 keep no such record, so the hold of the upgrade to 0.5.0 stays unknown, and is named so.
