# A VM that ran was still marked as suspended

Found by `TestCompoundChangesAmongFaults`, at seed 146.

**How it showed.** A rescue and its tenant's resumption in one change left `Suspended` set on a VM that ran.

**Cause.** A start cleared the mark, and a rescue or a reboot did not.

**Fix.** They do.

**Test.** `TestAVMThatIsRescuedAsItsTenantResumesIsNoLongerSuspended` in `state`.

**Cost.** None.
