# A forced unrescue called off a reboot

Found by a test of compound changes, on the real programs. `TestEveryShortChangeOfAGuest` then showed the same for two separate changes, if the host had yet to report on the reboot.

**How it showed.** The reboot was confirmed, and the same guest ran on.

**Cause.** With no rescue and no report, the edit assumed a rescue system that was still shutting down. It drew a new `Boot` with `Resumes`, so as to spare the VM's own guest, and that overrode any restart that was pending.

**Fix.** It sets `Force` on the pending `Boot`. That cuts the power of a guest from an earlier one, and spares a guest of this one. Hosts are now told of a change of `Force` alone.

**Test.** `TestAForcedUnrescueCallsNoRebootOff` in `state`.

**Cost.** If the host reports an ignored power button just as the force is sent, the write fails with that report, and the power is cut all the same.
