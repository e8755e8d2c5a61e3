# A recovery booted the own disk of a VM in rescue

Found by a test of release 0.6.0, on the real programs.

**How it showed.** After `host drain --from-snapshots`, the VM ran its own system, which may have been half repaired or compromised.

**Cause.** `Draft.Move` ends the rescue, and only an automatic recovery asked about it.

**Fix.** `Draft.Recover` stops such a VM.

**Tests.** `TestARecoveryLeavesAVMThatWasInRescueStopped`, `TestNoRecoveryGivesADiskUpInVain`.

**Cost.** Its owner must start or rescue it again.
