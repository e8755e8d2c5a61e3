# After a restore, the advised import deleted the newest disk

Found in two forms by a model tester of the operator's tools, before the release.

**How it showed.** A VM was failed for having "since run" on a kept disk that was in fact the older: the copy of a live move whose target was declared off, or a disk that was discarded before the backup, on a host that was removed and enrolled again. Importing it deleted the VM's real disk.

**Cause.** Any stray that had run was taken for later than the backup's disk.

**Fix.** A stray whose [heir](restore-missed-disk-on-absent-host.md) is the backup's disk is the earlier, and holds nothing up. The problem calls a stray later only if the backup's disk shows that its VM left it, and otherwise says that the order is unknown. And an import keeps a disk that has such a rival.

**Rejected.** Ordering disks by when they were made. After a restore of an older backup, the older disk has the later writes.

**Cost.** The replaced disk holds room and quota until it is deleted.

**What it missed.** A host that [never heard that its disk was discarded](discarded-disk-held-vm.md) has no heir to show.

**Tests.** `TestARestoreTakesNoDiskForLaterThatItsVMLeftForTheBackups` and `TestTheImportOfASuccessorKeepsTheDiskThatItReplaces`.
