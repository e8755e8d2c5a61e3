# `wait` called another tenant's version enforced

[Bug 11](../../bug-numbers.md). Found by a model tester of the clients.

**How it showed.** With `PALISADE_TENANT` naming one tenant, `wait N` for another's quarantine succeeded 5 s early. It did the same for a version that a restore had undone.

**Cause.** A version that is not in a tenant's window counted as enforced there.

**Fix.** Unless the version is pending in the tenant that was named, the wait is for every tenant in which it is. A version between a backup and its restore gets `conflict`, with or without an epoch.
Restores by earlier releases left no such note, so `wait` also takes `--epoch`.

**Tests.** `TestAWaitIsNotFooledByAnotherTenantsVersion`, `TestAWaitIsNotFooledByAVersionThatARestoreUndid`.

**Cost.** Such a wait looks at every tenant that has a change in flight. A tenant can tell that some version of another's is pending, and nothing more of it.
