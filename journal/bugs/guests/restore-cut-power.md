# A restore applied an old `--force` to a later boot

Found by a model tester of backup and restore.

**How it showed.** A VM was rebooted with `--force`, backed up, and then resized. The restore undid the resize by killing its QEMU, and the guest lost what it had not written.

**Cause.** `VM.Force` stays set for as long as the boot that it was given for. In one history that is harmless, since only earlier boots can still run. After a restore a later one can.

**Fix.** A restore clears it, also in a suspension that has VMs left to stop. Having hosts ignore it for later boots was not enough: a start after the restore carries the force on to a higher number.

**Tests.** `TestARestoreCutsNoGuestsPower` and `TestARestoredSuspensionCutsNoGuestsPower` in `state`.

**Cost.** A forced stop that no host had carried out when the cluster was lost becomes a press of the button.
