# A restore held a VM for a disk that was never made

Found by a model tester of [the fix that caused it](restore-missed-disk-on-absent-host.md), before the release. It is open.

**How it showed.** A stopped VM's disk was discarded, and the VM was never started. After a restore that undid the discard, it was `failed` for a later disk that had never had a folder.

**Cause.** `heirOf` named the VM's new disk even while that could hold no data.

**Tried, and undone.** A disk became an heir only when its host might make it. A host that was away from then on had no note, so [its old disk booted](heard-discard-booted-old-disk.md). A hold is the lesser harm. A fix needs the new host to say that it never made the disk.

**Test.** `TestKnownAnHeirThatWasNeverMadeHoldsItsVM`.
