# A refused grant that 0.4.0 had replayed passed the upgrade's check

Found by the test of [the recall of maintenances](upgrade-replayed-without-maintenance.md), on three controllers of 0.4.0.

**How it showed.** A change that added a member and started a VM was refused for a maintenance. After a restart, a save and the upgrade, the VM ran in that group, with no alarm.

**Cause.** The check compared only the facts that some record had changed, and a refusal has no record.

**Fix.** Up to the snapshot, each record of a VM must begin with the groups and the wanted power that the one before left, and the snapshot must have those of the last. Later records are left out, since they may repeat the facts of a replay that the recall undoes.

**What is left.** If the VM had failed and was never stopped, its start changes neither fact. A rule that came with it is then not seen.

**Test.** `TestARefusalThatARestartOf040CarriedOutIsDoubted`.

**Cost.** The history is decoded once more. A refused start that came alone also has the folder refused, since nothing tells that it was alone.
