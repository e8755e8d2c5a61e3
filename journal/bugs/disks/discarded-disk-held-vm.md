# A disk that was discarded before the backup held its VM

Found by a model tester as `returned-host-supersedes-disk`, before the release. [An earlier fix](restore-advised-older-disk.md) mended only the advice.

**How it showed.** A dead host's disks were discarded, and the host was removed. After a restore it was repaired, and enrolled with its folder. A VM that had not run since the restore was then `failed`, since nothing showed which of its two disks was the later.

**Cause.** The log knew that the VM had left that disk, and forgot so with the host.

**Fix.** The removal of a host adds its disks to their VMs' `FormerDisks`. Such a disk is kept if it turns up, and holds nothing up. That is just what happens if its host was never removed, so no disk boots that would not have then. A stray is never added, since the log has not seen its VM leave it.

**Cost.** A VM's record has 8 more bytes or so for each such disk. A host that 0.4.0 removed left no such note, so its disks still hold their VMs until the operator deletes them.

**Test.** `TestADiskThatWasDiscardedBeforeTheBackupHoldsNothingUp`.
