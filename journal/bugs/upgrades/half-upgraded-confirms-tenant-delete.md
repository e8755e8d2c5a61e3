# A retried `tenant delete` was confirmed early in a half-upgraded cluster

*Superseded by [One way to upgrade](../../decisions/one-way-to-upgrade.md).*

Found by a model tester of the store. Release 0.3.0 did not have it.

**How it showed.** A host was frozen, the answer to `tenant delete z` was lost, and somebody created `z` again. While a controller ran 0.3.0, the retry said enforced 5 s early.
In any cluster, the Go client's `Delete` returned `already_applied` there, and did not wait.

**Cause.** The retry's name resolved to the new tenant, in whose window the old version was awaited. A key's answer names its tenant only once the state is revised.

**Fix.** A controller that replays an operator's change without knowing its tenant waits for that version in every tenant. A controller of 0.3.0 does not,
so the client does the same after any deletion of a tenant that may be a replay. Looking up the id first would bring back [another bug](../api/done-but-refused.md).

**Tests.** `TestAReplayFromBeforeTheRevisionWaitsForTheTenantThatHadTheName`, `TestAReplayedDeletionOfATenantIsNotTakenAtItsWord`, `TestARepeatedDeletionOfATenantWaits`.

**Cost.** Such a replay also waits for other tenants' earlier changes. A deletion that is retried, or has the caller's key, takes one more request, and its `Change` names no tenant.

**Left.** Over plain HTTP, and for other writes, the replay of an answer from before the revision carries the id of the tenant that has the name now: the old one was never stored (`TestKnownAReplayFromBeforeTheRevisionNamesTheNewTenant`).
