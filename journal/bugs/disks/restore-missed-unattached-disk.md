# A restore missed a later disk that was never attached

Found by a model's review of [the fix before it](restore-booted-disk-from-before-import.md).

**How it showed.** After a backup a VM got another disk, and its first was kept. It ran, and was moved to a host that was away from the switch until after the restore. The backup's disk then booted.

**Cause.** The copy had never run, so it passed for that of a failed move. But it held the writes of a disk that had, and that was deleted.

**Fix.** A copy's manifest names its original. A whole stray whose original the restored log does not know counts as a later disk. A copy of the backup's own disk still does not.

**Cost.** The manifest and the hosts' protocol each have one more field. A copy that 0.4.0 made does not name its original.

**Tests.** `TestARestoreFindsALaterDiskThatWasNeverAttached` and `TestBothEndsOfAWholeCopyNameTheOther`.
