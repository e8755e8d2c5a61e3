# A live move had the agent kill a guest that wrote in large blocks

Found by a model tester of moves.

**How it showed.** A guest with eight `O_DIRECT` writers was moved over a slow link. Its agent ended it for taking too much memory, the move went on cold, and `host maintenance` succeeded.

**Cause.** QEMU's mirror copies each write in flight to a buffer, and that counted as QEMU's own memory.

**Fix.** A QEMU that has mirrored its disk is allowed its guest's memory once more, for as long as it lives, since the C library need not give that back. One that outgrows even that during a move has the move broken off, and runs on. Past its plain allowance it is still the first to go if the host runs out.

**Test.** `TestAMirrorsBuffersCostAtMostTheMove` in `qemu`.

**Cost.** Such a QEMU can hold more memory than placement has counted for it.
