# A deleted VM's name gave SERVFAIL in an outage

Found by a model's reading of the manual, which admitted it.

**How it showed.** A VM whose name was in use was deleted or renamed. In the next outage that name gave `SERVFAIL`, and not `NXDOMAIN`, so a guest could not tell that the VM was gone.

**Cause.** The op only put the name in doubt. A controller's word that it was absent then ended with the tenant's next change of any VM. Both date from before [ops carried new names](changed-name-failed-in-outage.md).

**Fix.** The op makes the name absent, and it stays so until an op gives it again. A load, or a restart that lost changes, may hide such an op, and so puts it in doubt.

**Traps.** A deletion names only an address. After a load that may be another VM's, so until the book has checked the load, an op still only causes doubt. An op also says nothing of the names beneath, so a name that may have some is asked for.

**Rejected, on paper.** To ask again for all such names after each load. A tenant with short-lived VMs leaves thousands, which would hold up the names that are really in use. [They are now asked for last](deleted-name-failed-after-load.md).

**Cost.** A load walks that tenant's cached names.

**Tests.** `TestANameThatLosesItsHolderIsAbsentWithNoQuestion`, `TestNoNameIsAbsentIfItsNextHolderMayHaveBeenMissed` and `TestAHostFollowsItsNamesByTheOpsAlone`. `TestNamesKeepThePromises` now holds denials to the log too.
`TestANameThatChangesHandsIsNeverAbsent` had imitated a replacement by a bare deletion. It now sends both of the ops that a replacement has, in either order.
