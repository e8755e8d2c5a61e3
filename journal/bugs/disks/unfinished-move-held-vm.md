# A restore held a VM for a copy that was never whole

Found by a model tester of [the fix that caused it](restore-missed-disk-on-absent-host.md), before the release. **It is narrowed, and a part is open.**

**How it showed.** A site lost power early in a live move's step `migrating`, and was restored. The VM was `failed` for a disk that no host had, though every host had reported.

**Cause.** The source noted its heir before it copied the memory, which can take minutes. The target deletes a blank copy with no report.

**Fix.** The source notes the heir once the guest is paused, just before it sends the last of the memory.

**Rejected.** Going by the verdict alone. A guest goes on at its target with no verdict if its source is declared off.
Taking the target's census for proof that the copy never ran. The VM may have moved on from there to a host that is away.

**Cost.** A live guest's pause has one more sync of a folder.

**What remains.** A move that breaks in that pause, or in a cold copy's last sync, still holds its VM if the log is lost before it calls the move off. To end that, a target would have to keep its blank copy until the log had recorded it. That was not tried, since it changes when hosts clear a VM's place.

**Tests.** `TestAGuestThatIsTooBusyToMoveRunsOn`, and `TestKnownACopyThatWasCutShortAtItsVeryEndHoldsItsVM` for what remains.
