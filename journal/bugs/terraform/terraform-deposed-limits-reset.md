# A deposed resource reset its successor's limits

**What happened.** Under `create_before_destroy`, a `palisade_vm_limits` was replaced on the same VM, and the apply failed before the old one's destroy. The next apply reset the new limits, and succeeded.

**Cause.** The destroy spared a successor's limits by a note that only the same run could read.

**Fix.** A `limit_vm` edit can leave a mark on the VM. A resource's mark has its own word and the limits that it gives. A destroy that finds another's mark resets only the rest, under the VM's etag. The note is deleted.
A live resource that finds another's mark, as after a lost state, shows an update that takes the limits back. Otherwise its destroy would leave them for good.

**Rejected.** To refuse a replacement on the same VM misses tainted resources, of which Terraform says nothing. To reset only the values that the state has fails too, since a deposed object is refreshed like any other.

**Tests.** `TestDeposedLimitsSpareTheirSuccessorsInALaterRun` and `TestLimitsAreTakenBackFromAResourceThatNoStateHas`.
