# A guest whose file has lost both its names cannot be saved

*Superseded by [The store is sealed](../../decisions/store-seal.md).*

Found by a model tester of [the fix for a guest that runs on in a replaced store](accept-lost-running-guests-writes.md), as `unlinked-guest-cannot-be-saved`. It is open, and that fix caused it.

**How it shows.** A backup is renamed over a running guest's `disk.qcow2` and `running`, as `rsync` does. The operator accepts the store, and a live move is refused because the disk is an old copy. `status` advised a stop, which destroys the only good file. After another acceptance, the guest boots from the backup.

**Cause.** The agent puts a guest's file back by its second name, and here that is gone too. A move judges the file that is in the store, which now stays old while the guest runs. Before that fix, an acceptance let the move go ahead with every write.

**Why it stays.** It was found after the code was frozen for 0.5.0, and no fix was tried. Undoing the earlier fix would bring back a silent loss. The agent holds the file open, and so could copy it back at the guest's end. `status` now warns of the stop, and [the manual](../../../docs/operators/upgrade.md#save-a-deleted-disk) has the tester's way to make that copy by hand.

**Test.** `TestKnownAStopDestroysADiskThatHasLostBothItsNames` shows the stop's effect. The refused move was shown only on real processes.
