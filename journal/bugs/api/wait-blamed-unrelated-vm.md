# `wait` failed for a VM that the change never touched

Superseded by [operations](../../decisions/operations.md).

Caused by [the fix that made it wait for VMs](wait-forgets-vms.md), and found by a model tester of that fix.

**How it showed.** A tenant tried twice to reboot a VM on a dead host. `wait N` for a revocation between the tries failed with `vm_failed`, for an operator even in another tenant.

**Cause.** A VM kept only the first and the last version that asked for it, and all between counted as having asked.

**Fix.** It also keeps the latest 64 of those between.

**Test.** `TestAWaitByVersionLeavesOutAVMThatWasAskedBeforeAndAfter`.

**Cost.** Up to 512 bytes for a VM that is asked again and again with no report.

**Still open.** After 66 such requests, a wait by version alone for a change older than the last 65 still waits for that VM. The list must have a bound, and to forget a request would confirm it falsely. A wait with the change's `epoch` is exact.
