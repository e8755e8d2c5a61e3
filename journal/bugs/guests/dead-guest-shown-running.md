# A dead guest showed as running for ever

Found by a model tester of the operator's tools.

**How it showed.** QEMU died in the second in which `palisade0` awaited its repair. The VM stayed `running`, and `vm start` succeeded and booted nothing.

**Cause.** The driver stopped watching the guest, then failed to unplug it, and so never noted the crash.

**Fix.** A crash is noted whether or not the guest can be cleared away. Its next start, stop or delete does that again.

**Test.** `TestADeadGuestIsCrashedThoughItCannotBeUnplugged` in `qemu`.

**Cost.** None.
