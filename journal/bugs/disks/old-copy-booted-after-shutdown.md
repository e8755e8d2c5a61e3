# An old copy of a store booted after its host's orderly shutdown

Found by a model tester of the disk store.

**How it showed.** A store was copied while a guest ran. The host was shut down, and booted with the copy. The guest had lost its later writes, and `status` was healthy.

**Cause.** Only the agent's next poll raised a generation after a guest's end, and an agent that is stopped polls no more.

**Fix.** `agent stop-guests` raises the generations of each disk whose guest it saw alive, and of that store. Every raise is also noted beside the store, so it holds with no agent and no controller.

**Cost.** One more small file is synced at each raise.

**Tests.** `TestACopyIsOldAfterAGuestsEndThatTheLogMissed` and `TestNoCopyOfARunningGuestsDiskPassesForIt`.
