# One snapshot after another took a guest past its disk limit

Found by a model tester of guests.

**How it showed.** A VM that was limited to 2 MiB/s wrote 31.

**Cause.** QEMU lifts a throttle while it drains a device, which it must do to put a snapshot's filter in or take it out. It charges those requests, so one drain costs nothing on average. The next drain freed the requests that were to pay for it.

**Fix.** The agent counts what QEMU serves across a snapshot. The guest's next snapshot waits until its limits have covered that, and holds no turn at the repository meanwhile.

**Rejected.** A throttle node beneath the filter: QEMU's `block/throttle.c` lifts that in a drain too.

**Cost.** Such a snapshot is late. Each snapshot still lets one queue of requests through at once, and an agent that restarts forgets the last. A guest that resets its own disk needs no agent, so that stays open.

**Test.** `TestOneSnapshotAfterAnotherKeepsAGuestToItsDiskLimit`.
