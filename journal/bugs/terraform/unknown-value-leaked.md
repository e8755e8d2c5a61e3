# A plan that leaked through an unknown value only warned

**Found by** a review of the change that made leaking plans fail, and shown with packets by `TestKnownAPlanThatLeaksThroughAnUnknownValueOnlyWarns`.

**How it showed.** A VM joined an old group through `distinct([old.id, new.id])` while that group's rule was narrowed, or a rule was narrowed to a new VM's address. The plan warned that it "cannot be checked in full". An apply that ended early left a flow open that both configurations deny.

**Cause.** The plan took each unknown id for a new resource's, and let unknown rules last for a new VM. Nothing checked either guess.

**Fix.** [The plan pins the first guess for its apply to check, and no longer makes the second](../../decisions/plans-pin-unknown-ids.md). The warning is gone, and so is the second search that gave it.

**Tests.** `TestAPlanFailsForALeakThroughAnUnknownValue` has the two plans. `TestAnApplyStopsBeforeItUsesAnOldIDThatItsPlanTookForNew` covers each kind of reference, with and without a saved plan. `TestUnknownIDsOfNewResourcesNeedOneApply` and `TestAnUpdateThatTurnsOutEmptyKeepsItsPin` hold harmless applies.

**Cost.** Each resource has one more computed attribute, which older states lack until their references change. Some more harmless plans fail, as the decision lists.
