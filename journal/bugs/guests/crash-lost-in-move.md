# A guest that crashed during a move ended as `stopped`, with no cause

Found by a model's review of what the code assumes of QEMU.

**How it showed.** The guest panicked while its disk was mirrored. The move went on cold, and succeeded.

**Cause.** Each step of a cold move has a boot of its own, which outdates the host's last report.

**Fix.** Those steps keep a crash. The move then fails with its cause, if the guest ran when it was asked for.

**Test.** `TestACrashOutlivesAMove` in `state`.
