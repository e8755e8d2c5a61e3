# `wait` succeeded while the change's VM still ran, or never started

Superseded by [operations](../../decisions/operations.md).

Found by a model tester of the clients, after 0.3.0.

**How it showed.** After `vm stop --no-wait`, `wait N` succeeded at once, and the VM answered pings. After a create on a dead host it succeeded too, and the VM was `failed`.

**Cause.** Only a write's answer named its VMs, and `wait` has only the version.

**Fix.** A VM's record has the first and last versions that asked it to start or stop since its last report. A wait with neither `epoch` nor `pending_vms` finds its VMs by those.

**Test.** `TestAWaitByVersionAloneWaitsForTheChangesVMs`.

**Cost.** Two numbers and an index entry for each VM. A wait for a version between two such requests for one VM also waits for that VM. The rule holds once the controllers' upgrade is finished.

**What failed.** Scanning the VMs needed a turn among the costly reads, so a wait could be refused under overload.
