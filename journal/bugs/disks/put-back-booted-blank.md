# Copying a missing folder back booted a blank disk

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of the fix for [bug 29](../../bug-numbers.md).

**How it showed.** An operator copied a failed VM's folder back with tar. The label came first, and the agent's next look made a blank disk and booted it. tar then replaced that file, so what the guest wrote was lost.

**Cause.** A label with no disk and no console was taken for a new claim. It is also the start of a copy.

**Fix.** A new claim writes the file `unused` before its label, and the first boot removes it before the guest runs. A labelled folder without it never gets a blank disk.

**Test.** `TestAFolderIsNotUsedUntilItsCopyIsWhole` ("the label first") and `TestOnlyAnUnusedFolderGetsABlankDisk` in `qemu`.

**Cost.** Two more syncs of the folder in a guest's life.
