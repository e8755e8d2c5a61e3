# A deletion during a series' encryption was called damage

Found before the release, by deleting two old snapshots while a host encrypted their series.

**How it showed.** `snapshot-repository show` said that the series was held up by a snapshot that "is damaged or gone", and the work rested for a minute. No data was harmed.

**Cause.** The work ends with a sweep, which keeps the snapshots that were ready when it began. The log already passed over such a complaint from a deletion's sweep, but not from a chore.

**Fix.** If the snapshot that is blamed is no longer kept, the chore is due again at once, with no problem.

**Test.** `TestASnapshotThatIsDeletedWhileItsSeriesIsEncryptedHoldsNothingUp`.
