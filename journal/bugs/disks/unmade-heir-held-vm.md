# A restore held a VM for a disk that was never made

Found by a model tester of [the fix that caused it](restore-missed-disk-on-absent-host.md), before the release.

**How it showed.** A stopped VM's disk was discarded, and the VM was never started. After a restore that undid the discard, it was `failed` for a later disk that had never had a folder.

**Cause.** `heirOf` named the VM's new disk even while that could hold no data.

**Fix.** A disk becomes an heir when its host may make it. The hosts that keep the VM's earlier disks are told then.

**Cost.** A host that is away from then until a restore has no note, even if it had heard of the discard.

**Test.** `TestADiscardedDiskHasNoHeirUntilThatMayHoldData`.
