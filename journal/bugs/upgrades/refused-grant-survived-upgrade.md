# A refused grant that 0.4.0 had replayed passed the upgrade's check

Found by the test of [the recall of maintenances](upgrade-replayed-without-maintenance.md), on three controllers of 0.4.0.

**How it showed.** A change that added a member and started a VM was refused for a maintenance. After a restart, a save and the upgrade, the VM ran in that group, with no alarm.

**Cause.** The check compared only the facts that some record had changed, and a refusal has no record.

**Fix.** Up to the snapshot, each record of a VM must begin with the groups and the wanted power that the one before left, and the snapshot must have those of the last. Later records are left out, since they may repeat the facts of a replay that the recall undoes.

**A failed VM.** Its start changes neither fact, so the first fix missed a rule that came with it. Now each group's version and each tenant's policy version must have a record. A group may have only the rules that its creation, or a whole list in the history, and the later records give it. And the state is compared with the records from before the first maintenance too. `TestARefusedGrantThatCameWithTheStartOfAFailedVMIsDoubted` and `TestARefusedGrantIsDoubtedThoughItsGroupHasChangedSince` show it.

**What is left.** If the group was edited again, and the history has neither its creation nor an earlier list of its rules, such a rule looks like one that is older than the history.

**Test.** `TestARefusalThatARestartOf040CarriedOutIsDoubted`.

**Cost.** The history is decoded once more. A refused start that came alone also has the folder refused, since nothing tells that it was alone.
