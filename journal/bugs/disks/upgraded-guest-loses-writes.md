# A guest from before the upgrade is not paused by a failed write

Found by a model tester as `upgraded-guest-loses-writes`. It is open, and release 0.4.0 has it for every guest.

**How it shows.** A guest that 0.4.0 started runs on through the upgrade. Its store refuses writes for 5 s, with another error than `ENOSPC`. The guest gets I/O errors and loses those writes, and its VM stays `running`.

**Cause.** [`werror=stop`](quota-failed-guests-writes.md) is on QEMU's command line, and the agent adopts the old process.

**Tried.** QEMU 7.2 refuses `qom-set` of `werror` on the device and on its backend ("after it was realized"), and `blockdev-reopen` has no such option. So a running QEMU cannot be mended.

| other option | why not |
| --- | --- |
| Unplug the device, and plug it again | The guest would lose its root disk. |
| Pause the guest at `BLOCK_IO_ERROR` | QEMU has given the guest the error by then. |
| Move or reboot every guest unasked | An upgrade promises that guests keep running, and a live move needs another host with room. |

The manual now tells the operator to move or reboot such guests.

**Test.** `TestKnownAGuestThat040StartedGetsErrorsOverAQuota`.
