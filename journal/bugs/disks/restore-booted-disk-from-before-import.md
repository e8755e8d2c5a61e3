# A restore booted the disk from before an import

Found by a model tester of disks, before the release.

**How it showed.** After a backup a VM had an import that kept its old disk. It ran, and was moved while stopped. After a restore it booted the old disk: now and then after one, and always after two.

**Cause.** The moved copy had generation 1, so only its place showed that it had become the VM's. The restore had it set aside, and no later report knew.

**Fix.** A store raises a disk of generation 1 before it takes that out of its VM's place.

**Rejected.** Taking every whole stray for a later disk. The copy of a move that failed would then be recommended for import, though it is the older.

**Cost.** One synced write when such a disk is set aside.

**What it missed.** A target that is away from the move's switch until after the restore [never puts its copy in that place](restore-missed-unattached-disk.md).

**Test.** `TestADiskThatIsSetAsideBeforeItsFirstBootDoesNotPassForAMereCopy`.
