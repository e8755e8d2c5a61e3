# A snapshot did not wait for a restore's census

Found by a model tester as `census-snapshot-saves-old-disk`.

**How it showed.** A VM got a new disk after a backup, and the cluster was restored while that disk's host was down. A snapshot then saved the old disk, and was ready with no warning. An export had the same fault.

**Cause.** Boots and moves waited for `AwaitsCensus`, and nothing else did.

**Fix.** `checkNotLeft` refuses a snapshot or an export until the census has ended, and also until the disk's own host has reported, if that returns later. It refuses a disk with a successor or a missing heir too, since the host may have yet to hear of those. A restore forgets the snapshots that were under way, so none gets past the check.

The other readers of a disk need no change. A rescue and the growth of a stopped disk are steps of a boot, a live move needs a running guest, which ends the doubt, and an operator asks for a kept disk by name.

**Rejected.** Making the snapshot wait at its host. It would stay `creating` with no reason for as long as any host was away.

**Cost.** After a restore, a stopped VM cannot be saved until the last host has reported or is declared off.

**Test.** `TestADiskIsNeitherSavedNorExportedWhileALaterOneMayExist`.
