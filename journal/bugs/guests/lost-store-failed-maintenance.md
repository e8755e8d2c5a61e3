# A host that had lost its store could not go into maintenance

Found by a model tester of [the fix that caused it](maintenance-misses-discarded-guest.md), before the release.

**How it showed.** A host rebooted without its store's drive, and was drained with `--discard-disks`. `host maintenance` then failed for good, and advised waiting for an agent that was up.

**Cause.** Only a report on the kept disk showed that no guest ran on it, and a host that lacked its store reported no disk.

**Fix.** Such a host still finds its guests by their ports. It reports each kept disk as vacant unless that VM's guest runs.

**Rejected.** Taking a lost store for proof. A guest runs on when its store is hidden.

**Cost.** The hosts' protocol has one more condition of a disk.

**Test.** `TestAHostThatLacksItsStoreGoesIntoMaintenanceOnceItRunsNoGuest`.
