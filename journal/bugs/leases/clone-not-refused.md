# A clone took its host's lease, and the mark never cleared

[Bug 21](../../bug-numbers.md). Found by a model tester of leases.

**How it showed.** A copy of a host's folder was started on a second machine. It kept the lease and started the host's VMs, empty, while the real host was refused.
After `host revoke` and a new enrolment, as the manual says, the real machine was still refused.

**Cause.** A superseded token that asked to join set the mark, and nothing else: the session that had superseded it lived on. Only `declare-off` and a restore forgot the tokens.

**Fix.** The mark fences the live session, and no machine joins while it stands. A revocation clears it and the former tokens, since only one machine gets the next key.
The end of the upgrade drops 0.3.0's marks, which may be long out of date and would now refuse a healthy host. Machines that still compete are marked again within two joins.

**Tests.** `TestBothMachinesThatClaimAHostAreRefusedUntilItIsRevoked`, `TestAnOldReleasesMarkRefusesOnlyMachinesThatStillCompete`.

**Cost.** Both machines are dark until the operator acts, as promised. Until the first machine asks again, a clone looks like a reboot.
