# Two leads on live moves

Both came from models that tested and reviewed moves. Both were [reproduced later](../../decisions/lost-page.md).

**A guest of 4 GiB with heavy buffered writes twice failed to move.** That was tried again with two such writers, on four cores that other tests kept busy. Both moves succeeded, in 69 and 50 s. The first failures' messages were not found, so their cause is unknown.

**The checksums that repair a lost page are skipped under KVM.** The suspected race is in `notdirty_write`, in QEMU 7.2's `accel/tcg/cputlb.c`, which tests that a page is dirty and only then takes the TLB's lock. KVM runs none of that file.
This rests on reading: no trial has proved the cause, and no live move has run under KVM.
