# A recovery and a reset in one change panicked every controller

Found by a test of compound changes, on the real programs.

**How it showed.** A tenant sent `recover_vm` and `reset_disk` for a clone that had powered itself off on a dead host. All controllers panicked, and again at each start.

**Cause.** The recovery left the VM with no host until placement, and the reset read that host. Its test of being off would have refused first, but `Draft.Move` and `KeepCrash` took a VM with no image for one with no disk, so a clone kept its report. That also let a clone whose disk was discarded be rebooted.

**Fix.** Both ask `HasDisk`. No edit judges a host, a disk or a report that its own change has unset: see [the decision](../../decisions/edits-of-one-change.md).

**Test.** `TestARecoveredCloneCannotBeResetInTheSameChange`, `TestADiscardedCloneDoesNotKeepItsCrash` and `TestEveryShortChangeOfAGuest` in `state`.

**Cost.** Some pairs of edits are refused.
