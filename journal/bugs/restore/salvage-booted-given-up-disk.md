# After a salvage, a disk booted that its live move had given up

Found by a model tester of recovery.

**How it showed.** The controller died during a live move, which the hosts finished by themselves. Its state was salvaged and restored. The guest was shut down on its target, and booted from the source's copy, without its later writes. `status` was healthy.

**Cause.** A restore told every host to reclaim the disks that the backup names, and so overruled the source's stored verdict.

**Fix.** A restore reclaims nothing. A given-up disk of which the log knows no handover is unusable, like any old copy: it is neither booted nor copied, and its VM fails with the id of the kept disk that has its data. `--accept-store` reclaims it, for a target that is gone for good.

**Rejected.** Keeping the move through the restore, and following its verdict. That is right only for a backup that lacks no change, and nothing says that one does.

**Cost.** Such a VM is off until the operator imports the kept disk.

**What is left.** A cold move's source stores no verdict, nor does one that was declared off in a handover. If it still has its disk when a backup from before the move is restored, that disk boots, and the later one is kept. The simulation found the second case at once.

**Tests.** `TestOnlyTheOperatorLetsAGivenUpDiskBootAfterARestore` and three rows of `TestDecide`. The simulation of disks now salvages a controller at every stage of a handover, and catches the mutant `live-given-up-disk-boots-after-restore`.
