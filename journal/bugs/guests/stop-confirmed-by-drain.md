# A waiting stop succeeded while the VM sent, if a drain, move or delete overtook it

Found by a model tester of the core. 0.3.0 has it too.

**How it showed.** A stop waited for a host that was cut off. The operator drained that host, and the stop at once succeeded. The old copy sent for 4.5 s more, or for as long as witnesses kept its host lit.

**Cause.** The new host's report made the VM `stopped`, whatever the old host did. A wait took a deleted VM for stopped.

**Fix.** A VM is `stopping` until its placement is enforced. A wait that misses a VM goes on until the tenant's changes up to that moment are enforced, and so does one that is resumed with `pending_vms`.

**Test.** `TestAStopThatIsOvertakenWaitsForTheOldHost` in `api`.

**Cost.** The state does not keep when a VM was deleted, so such a wait can also be for later changes of the tenant.

**Still open.** A wait that is given only the stop's version, as `palisade wait` is, cannot find a VM that has since been deleted, and succeeds (`TestKnownAWaitByVersionMissesAStoppingVMThatWasDeleted`). A fix needs the state to keep what a deleted VM was asked until its deletion is enforced; it has not been tried. To wait for all later changes instead would hold a revocation's wait behind unrelated grants.

**An overtaken stop never returned.** Found by a model tester of the core. Each resumed request takes the present version for the delete's, and the command line resumed every 200 ms.
So the stop timed out while a busy tenant's changes each took longer than that. Once only VMs are left, the client now holds its requests for 2 to 4 s, and reports progress that seldom (`TestAWaitForVMsIsHeldLongEvenWithProgress`).

**Left.** The stop still times out while the tenant always has a change that outlasts a request (`TestKnownAResumedWaitForADeletedVMWaitsForLaterChanges`).
Carrying the first such version in the answer would end that. It needs a new field in the API, and was not tried.
