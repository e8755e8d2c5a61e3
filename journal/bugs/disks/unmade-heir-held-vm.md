# A restore held a VM for a disk that was never made

**Superseded** in 0.6.0 by [notes of switches](../../decisions/switch-notes.md). It is fixed, since no note names a disk that is not made. The rest of this page describes 0.5.0.

Found by a model tester of [the fix that caused it](restore-missed-disk-on-absent-host.md), before the release. It is open.

**How it showed.** A stopped VM's disk was discarded, and the VM was never started. After a restore that undid the discard, it was `failed` for a later disk that had never had a folder.

**Cause.** `heirOf` named the VM's new disk even while that could hold no data.

**Tried, and undone.** A disk became an heir only when its host might make it. A host that was away from then on had no note, so [its old disk booted](heard-discard-booted-old-disk.md). A hold is the lesser harm.

Two more fixes were built as prototypes, tried against the state's tests, and dropped.

| attempt | result |
| --- | --- |
| In a census a host keeps and reports its blank folders, and a blank heir counts as found. | It booted an old disk. The heir's host had been away since it reserved the folder, and the VM had been placed again and could run on a host that was then declared off. It also needs a folder, which a VM that was never started lacks. |
| An heir that no host has counts as never made, once every host has reported and none is declared off. | It ended this hold and [that of an unfinished move](unfinished-move-held-vm.md), and the simulation passed. But a VM that ran on a host which was enrolled after the backup gives exactly the same reports, so its old disk would boot. |

A safe fix needs the second, and also proof that the backup lacks no host. No host keeps such a proof today.

**Tests.** `TestKnownAnHeirThatWasNeverMadeHoldsItsVM`. `TestAnHeirThatIsFoundBlankDoesNotShowThatItsVMStayed` fails under the first prototype.
