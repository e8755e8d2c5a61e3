# VMs on dead hosts were billed if most witnesses died too

Found by a model tester of backup and restore.

**How it showed.** Two of three hosts lost power. A VM on one of them was billed for every second, while `vm show` said `unknown`.

**Cause.** With most witnesses silent the leader fences nobody, so the log kept the sessions, and usage followed the log.

**Fix.** That of [the unbilled review](review-was-not-billed.md). A host that has been silent for a lease gives `unknown_hours`, and no CPU or memory hours.

**Test.** `TestASilentHostsHoursAreUnknownUntilItTellsOfThem` in `usage`.
