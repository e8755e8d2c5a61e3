# A restore forgot kept disks

Found by a model tester of backup and restore.

**How it showed.** After a restore, `host remove` took a host that was declared off, with no word of the disks that the backup knew it to keep.

**Cause.** A restore dropped every record that no VM named, since a staged disk may have come into use, and left it to the host to report them again.

**Fix.** A kept disk never comes into use: an import copies it. So its record stays, and ends if its host says that it is gone. A disk that was being deleted becomes a kept one too, which does not hold up the removal of a host that is away.

**Cost.** Until a host has rejoined, `disk list --kept` can show disks that were deleted after the backup. Nothing can list the disks that a host got after the backup if it never returns.

**Test.** `TestARestoreRemembersKeptDisksButNotTheirForce`.
