# A store that filled during a snapshot stayed full

Found by a model's review of what the code assumes of QEMU, and shown with real guests.

**How it showed.** The snapshot failed and its scratch file was deleted, but the store had no more room, and the guest stayed paused.

**Cause.** QEMU 7.2 closes a removed descriptor only while its guest runs, and the guest runs only once there is room.

**Fix.** `discardScratch` marks and truncates the file before it unlinks it, so room never depends on another process's descriptors.

**Test.** `TestAScratchFileThatIsStillOpenGivesItsRoomBack` in `qemu`.
