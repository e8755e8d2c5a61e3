# A lowered disk limit stalled the next snapshot

Found by a model tester of disks, before the release.

**How it showed.** A guest read 600 MiB during a snapshot, within its limit. That was then lowered to 2 MiB/s. Its next snapshot was set to wait five minutes, and a move waited behind it.

**Cause.** The agent priced what QEMU had served across the last snapshot at the present limit.

**Fix.** A change of the limits since that snapshot began forgives its debt.

**Cost.** Each change of limits lets one snapshot free a guest's delayed requests with no wait.

**Test.** `TestASnapshotsDebtIsNotPricedAtALaterLimit`.
