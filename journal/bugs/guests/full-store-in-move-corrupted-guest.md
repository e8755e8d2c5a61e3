# A store that filled just before a handover corrupted the guest

Found by a model's review of what the code assumes of QEMU, and shown with real guests.

**How it showed.** The source's store filled in the last half second of a live move. The guest then printed on the target's console before the source had given it up, and its kernel oopsed there.

**Cause.** QEMU migrates the run state, so the target's was `io-error`. The poll that resumes a guest once there is room did not know of handovers, and let it run while the agents were still comparing its memory. They then overwrote what it had changed. Five places let a guest run, and each knew one reason why it might stand still.

**Fix.** `chooseCourse` decides from QEMU's state, the guest's place and the store's room, and only its caller `steer` sends `cont`. A guest that is arriving, or whose handover is undecided, is left alone.

The review proposed to refuse the handover unless the target's state is `paused`. That would fail a move off a full store, which is when one is wanted, and would hand a panicked guest back to a QEMU that has forgotten the panic. So the handover goes on, and the target then acts on the state that it was sent.

**Tests.** `TestTheCourseInEveryRunState` and `TestAGuestThatArrivesPausedForRoomWaitsForItsHandover` in `qemu`.

**Cost.** One more command on QEMU's monitor within the pause.

**A later fault.** The target went on reporting the pause until its next poll, though it had let the guest go on. So a move that had succeeded ended with "its host's store is full", in five runs of five. `Resume` now forgets that pause, and the second test checks it.
