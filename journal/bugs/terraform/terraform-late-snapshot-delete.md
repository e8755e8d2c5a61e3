# A snapshot's unanswered delete landed later

Found by a model tester of the clients.

**How it showed.** The resource was put back, an apply said "No changes", and the held request then deleted the snapshot.

**Cause.** Snapshots were written under the client's own keys, which no state kept.

**Fix.** Their creates and deletes keep their keys, and the next run spends those, as for [other updates](terraform-late-update.md). An unanswered create is repeated only if it has arrived.

**Cost.** One more read in a create.

**Test.** `TestASnapshotsWriteThatArrivesAfterALaterApplyIsRefused`.
