# A guest's trim failed its snapshot, and could fill the store

Found by a model tester of guests.

**How it showed.** A guest discarded space that it had never written during a snapshot. The scratch file took all of that within 50 ms, the snapshot failed, and on an overcommitted host a neighbour was paused.

**Cause.** QEMU's filter copies before a discard too, and copies zeros in a way that allocates them in a raw file.

**Fix.** The filter ignores discards, which are only hints.

**Cost.** What a guest trims during a snapshot keeps its room until it is trimmed again. A request to write zeros still takes room in the scratch file, as any write does.

**Test.** `TestAGuestsTrimTakesNoRoomInTheScratchFile`.
