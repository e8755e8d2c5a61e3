# A move hid the crash of a VM that has no disk

**Found by** a model tester of the promises.

**How it showed.** A crashed namespace VM was `stopped` after its host was drained, and `host failed-vms` no longer listed it.

**Cause.** A crash was kept through each step of a disk's transfer. Such a VM has none, and moves at once.

**Fix.** The move itself keeps it.

**Test.** `TestTheCrashOfAVMWithNoDiskOutlivesItsMove`.
