# A source's QEMU aborted in a live move

It is open, and its cause is unknown.

**How it showed.** `TestALiveMoveRunsOneCopyAndLosesNoWriteWhateverFailsAtAnyStep` failed in one run of three, on a machine with a load of about 80. The guest had been taken back from three moves whose source's agent was killed, the last of them after QEMU had sent all its memory.
During the fourth, the source's QEMU 7.2.22 ended with `malloc(): unaligned tcache chunk detected`, so something had written to its freed memory. The move went on cold, and the VM showed as crashed. No note of a switch had been asked for yet, so notes are not the cause. An earlier failure of that test left no log.

**Tried.** Those three faults were repeated in a loop, on guests that were never rebooted. No QEMU ended in 154 moves, nor in 116 more with AddressSanitizer's allocator preloaded. That sees a second free or a copy into freed memory, but no plain store.
It needs the agent's limit on QEMU's memory turned off.

**Not tried.** A QEMU that is built with the sanitizer, KVM, and release 0.5.0, whose layers did not use `O_DIRECT`.
