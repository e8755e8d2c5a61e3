# Copying a missing folder back booted half a disk

Found by a model tester of the fix for bug 29.

**How it showed.** The agent booted a guest while tar was still writing its disk. It was `running`, and read wrong data.

**Cause.** Any `disk.qcow2` was taken for whole.

**Fix.** A folder is not claimed while any process has one of its files open for writing, which the kernel tells by refusing a read lease. The record now has the disk's length at QEMU's last start or end. A folder that was found missing must come back with its record and at least that length, so a copy that broke off is refused too.

**Test.** `TestAFolderIsNotUsedUntilItsCopyIsWhole` in `qemu`.

**Cost.** A sync of the disk at each start and end. A broken-off copy still passes if the agent has restarted since it found the folder missing, or if it lacks only what the disk grew by in a run that the host's crash ended.

**Rejected.** Checking the qcow2 tables against the file's length: after a power cut a good disk may fail that. Measuring every folder: the manual has operators give a VM another disk, which may be shorter.
