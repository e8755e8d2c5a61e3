# A guest on a kept disk that ignored its button blocked its VM for good

Found by model testers of moves, and of backup and restore.

**How it showed.** After a restore, or a drain that discarded disks, such a guest ran on with no network. Its VM stayed `starting` on that host, and `vm stop --force` never ended.

**Cause.** The guest had the VM's place in the store. The reconciler neither acted on a VM whose place was taken, nor spoke of it.

**Fix.** Force now cuts that guest's power, and until then the VM says what is in its way. A move to that host fails before it stops anything.

Force was a part of a VM's spec, so nothing but deleting the disk ended such a guest if its VM was elsewhere or gone. A kept disk now has a force of its own, which `disk cut-power` sets, and a restore forgets. A timer was rejected, since only force may cut a guest's power.

**Test.** `TestAnEarlierGuestThatIgnoresItsButtonIsNamedAndYieldsToForce`, `TestADeafGuestOnAKeptDiskYieldsToThatDisksForce` and `TestAMoveFailsEarlyIfAnEarlierGuestHasItsPlace` in `reconcile`.
