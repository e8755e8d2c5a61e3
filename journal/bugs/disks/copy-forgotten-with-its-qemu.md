# A copy over a guest was forgotten when its QEMU ended

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of guests' disks. 0.3.0 notices no copy at all.

**How it showed.** A folder was copied over a running guest. The agent ended QEMU, and was killed just then. The next agent booted a mix of both disks.

**Cause.** QEMU holds the only evidence, and the agent wrote its note after the kill.

**Fix.** It writes the note before the kill too, on the same evidence. `TestACopyIsNotedBeforeItsQEMUIsEnded` shows it.

**Cost.** One more synced write, only after a copy.

**Still open: QEMU ends while no agent runs,** as when an operator stops the agent, copies a disk back and reboots the host (`TestKnownAHostsRebootHidesACopyThatNoAgentSaw`).
No process is left to write a note. The files cannot tell that copy from a power cut followed by a proper restore, which must boot, so no fix was tried.
