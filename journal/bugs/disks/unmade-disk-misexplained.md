# Two refusals misled about a disk that waits for its VM's start

Seen by a model tester of snapshots.

**How it showed.** After `disk reset`, an export said that the VM had never been started. And a stopped clone kept its snapshot from being deleted, with the advice to wait, which never helps.

**Cause.** A disk is made only when its VM starts, and both texts assumed a new VM that is starting.

**Fix.** The first names the reset, and the second says to start the VMs that are stopped. That costs nothing.

**Tests.** `TestAStoppedVMThatHasLostItsDiskIsFailed`, and the refused deletion in `tenant_snapshot_test.go`.
