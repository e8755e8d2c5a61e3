# An old copy of a store booted after its host's orderly shutdown

Found by a model tester of the disk store.

**How it showed.** A store was copied while a guest ran. The host was shut down, and booted with the copy. The guest had lost its later writes, and `status` was healthy.

**Cause.** Only the agent's next poll raised a generation after a guest's end, and an agent that is stopped polls no more.

**Fix.** `agent stop-guests` raises the generations of each disk whose guest it saw alive, and of that store. Every raise is also noted beside the store, so it holds with no agent and no controller.
An agent that stops with its host then surveys once more, and waits until the log has heard, since the whole folder of the host may be what is rolled back.

**Cost.** One more small file is synced at each raise. A host that shuts down takes one more round trip, or up to 4 s more if no controller answers.

**Tests.** `TestACopyIsOldAfterAGuestsEndThatTheLogMissed`, the end of `TestACopyThatIsMountedOverAStoreIsNeitherMovedNorBooted`, and `TestNoCopyOfARunningGuestsDiskPassesForIt`.
