# Another tenant got a guest's disk and console

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

[Bug 26](../../bug-numbers.md). Found by a model tester of guests.

**How it showed.** After `data/` was rolled back on every controller, a new VM of another tenant got a lost guest's id and host. It read that guest's console, and after a reboot ran on its disk.

**Cause.** Ids come from the epoch and a counter, and a host knew a guest by its id alone.

**Fix.** Each placement has a `vm.Disk`: the tenant, and a serial drawn from the request's nonce. Specs, reports and calls carry it. A host labels the guest's folder with it, sets aside a guest whose label differs, and refuses calls meant for another. A VM that was placed before the upgrade gets its serial from its creation time and its placement's version, so every backup of it agrees, and nothing is migrated. Its unlabelled folder is labelled in place, while it runs.

**Test.** `TestARolledBackLogNamesNoDiskAgain` in `state`, `TestWhatAnAssignmentDoesToADisk` in `agent`, `TestADiskIsOnlyEverItsOwnVMs` in `qemu`, and `TestACallReachesNoOtherVMOfTheSameID`.

**Cost.** Eight bytes a VM in snapshots. A host is protected only once its agent is upgraded, since an unlabelled folder is taken for that of the VM with its id.

**Rejected.** Random VM ids: 40 bits would repeat within a year at the churn that Palisade is designed for, and history names VMs by id.
