# A source's QEMU aborted in a live move

A move that was broken off while its guest wrote could damage QEMU's heap. The fault is QEMU's, and the agent now avoids it.

**How it showed.** `TestALiveMoveRunsOneCopyAndLosesNoWriteWhateverFailsAtAnyStep` failed in one run of three, on a machine with a load of about 80. The guest had been taken back from three moves whose source's agent was killed, the last of them after QEMU had sent all its memory.
During the fourth, the source's QEMU 7.2.22 ended with `malloc(): unaligned tcache chunk detected`, so something had written to its freed memory. The move went on cold, and the VM showed as crashed. An earlier failure of that test left no log.

**What did not find it.** Those three faults were repeated in a loop. No QEMU ended in 154 moves, nor in 116 more with AddressSanitizer's allocator preloaded, which sees no plain store. QEMU's log names no fix of it.

**The cause** was found by reading `block/mirror.c`. When a mirror fails or is cancelled by force, `mirror_run` waits for its own copies, frees `in_flight_bitmap`, and only then drains the disk.
In the mode `write-blocking`, a guest's write that is still under way then clears its bits in the freed bitmap, in `active_write_settle`. QEMU's development branch has the same order.
The test's disk of 40 MiB has a bitmap of 80 bytes, and the bits of its first 4 MiB lie where glibc keeps the link to the next free chunk. A large disk's bitmap may be unmapped, and QEMU then ends at once.

A mirror looks for its failure every 100 ms, and begins no write to the target once it has failed. So it takes a slow write, which explains the load. Release 0.5.0 gives the same commands. Its writes went to the host's cache, so `O_DIRECT` probably made this likelier.

| a bare QEMU 7.2.22, with a write under way to a slow target | result |
| --- | --- |
| `job-cancel`, under valgrind | `bitmap_clear` uses the freed bitmap. |
| `job-cancel` ten times, on a disk of 40 MiB | One QEMU of eight ended with `malloc(): unaligned tcache chunk detected`. |
| `job-cancel`, or a second write that the target refuses, on a disk of 1 TiB | QEMU ended in both cases. |

The first abort left no core, so only its message and its circumstances tie it to this cause.

**The fix** is in `mirror.go`. An error now pauses the mirror instead of ending it, and the agent reads that from the job's `io-status`. The agent stops the guest, which waits for its writes, before it cancels the mirror. The same check then lets the guest go on.
A mirror that completes drains the disk first, and was never at risk. `TestQEMUOutlivesAMirrorThatEndsWhileAWriteIsUnderWay` has both ways to end, and both failed before.

**What it costs.** A move that is broken off pauses its guest for one flush. A failed mirror says only whether space ran out, and no longer gives the error's own text.

**Rejected.** The mode `background` has no such writes, but a guest that writes fast would never let it converge. A cancel without force never ends once the target is gone.

**Unreadable tables.** A mirror also ends by itself if the source cannot read its own layer's tables in the job's first scan, since `mirror_dirty_init` ignores the policy for errors. A bare QEMU with one unreadable table and a stream of writes did end then. That is the very disk that an operator wants to move a guest from.
So a mirror in the mode `background`, to nowhere, now makes that scan first. No write of the guest's goes through it, so its failure only fails the move. It leaves the tables in QEMU's cache: on a throttled disk the first scan took 9.6 s, and the second 17 ms. `TestQEMUOutlivesAMirrorOfADiskWithAnUnreadableTable` ends QEMU without it.
To stop the guest for the scan would lengthen every move's pauses. To change the mode after the scan needs QEMU 8.2. `qemu-img map` would not fill QEMU's cache.

**What is left.** QEMU caches 32 MiB of tables, which is enough for 256 GiB of a disk. Past that, a table that becomes unreadable between the two scans can still end QEMU. The guest then loses what a power cut would take, and shows as crashed. None of this has been reported to QEMU.
The abort was not repeated in a whole cluster. With the old commands and a disk of 1000 GiB, a writing guest outlived 13 moves whose source's agent was killed, five of them with each write delayed by 300 ms. Its writes may not have overlapped.
