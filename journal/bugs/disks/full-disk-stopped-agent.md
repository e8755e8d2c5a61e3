# One guest's trouble stopped the agent

[Bug 47](../../bug-numbers.md), its part about guests, and the stalled guest of [bug 45](../../bug-numbers.md). Found by a model tester of leases.

**How it showed.** Once a guest had filled the host's disk, the agent exited at every start. With one QEMU stalled, it took 5 s to end and 5 s to start, and lost its lease.

**Cause.** Opening the driver took over each guest in turn, and failed if one's record could not be saved. Calls to a guest's monitor could not be called off.

**Fix.** Opening only reads folders and locks. Each guest's take-over is its own first step, in the background, and an error there is that guest's alone. A record that cannot be saved stands in memory. Every wait for a guest ends with its caller's context.

**Test.** `TestAFullDiskStopsNoAgent`, `TestAStalledGuestHoldsUpNoAgent` and `TestOneGuestsRecordStopsNoAgent` in `qemu`.

**Cost.** None measured. On a full disk, a second agent may give "QEMU ended unexpectedly" for a crash whose cause could not be saved.
