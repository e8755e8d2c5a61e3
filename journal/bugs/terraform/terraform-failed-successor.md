# A replacement deleted the old disk before its successor had started

Found by a model review of the manual's caveats, and shown on real guests by a model tester of the provider.

**How it showed.** A VM's `image` was changed to one whose server answers 404. The apply failed, the new VM had no disk, and the old disk was gone.

**Cause.** The old VM was deleted in the change that made the new one. That guards against a refusal, but a host fetches the image only afterwards.

**Fix.** A retired VM with a disk gives up only its name and its seat in a spread group in that change. It is deleted once the new VM runs. If that fails to start, it is deleted instead, and the old VM is back in the state as after a refusal. If the outcome is not known, both stay.

**Rejected.** Having the cluster keep the old disk alone, which would need no second quota of CPUs. Only an operator can give a kept disk to a VM, so the tenant could not have mended its own apply.
Shrinking the retired VM to spare its quota: a guest counts at its old size until its host says that it has ended, so the plan's dry run could not foresee the result.

**Cost.** The quotas and the hosts must hold both VMs for a moment, and a replacement takes one change more. A successor with `stopped = true` is never booted, and [is refused](terraform-stopped-successor.md).

**Tests.** `TestADiskOutlastsASuccessorThatFailsToStart` and `TestAGuestIsReplacedOnlyIfTheQuotaHoldsItBesideItsSuccessor`.
