# A restore's hold confirmed what the backup already satisfied

[Bug 2](../../bug-numbers.md). Found by a model tester of the operator's tools.

**How it showed.** After a restore, `apply`, `member remove` and `vm quarantine` said enforced at once if they altered nothing in the restored state. Hosts that had not rejoined went on passing the traffic.

**Cause.** The hold only stopped floors. A write with no ops has no floor to wait for, and `apply` had a test of its own.

**Fix.** `State.Enforced` is the one answer that clients get, and is false throughout a hold, an upgrade's too. A restore also enters each tenant's window as a grant,
so all that came before it, and each write that alters nothing, waits until the tenant's hosts serve the backup.

**Test.** `TestNothingIsEnforcedInARestoresHold`.

**Cost.** `status` counts one change in flight for each tenant during the hold. A no-op `apply` waits for all of the tenant's pending changes, and not only those of its policy. The ledger stores its restores.
