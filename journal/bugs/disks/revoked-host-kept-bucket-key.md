# Hosts held the bucket's key

Three faults came of handing every host the secret key.

- A revoked host could read and delete every tenant's snapshots until someone changed the key. The review of what 0.4.0 had weakened found that as a sentence in the manual.
- Snapshots that waited for their turn kept the key that they were ordered with, and failed once it was withdrawn. The trials of 0.4.0 found that (`new-keys-not-used`).
- New keys failed a cluster's first snapshot, since a repository that holds none was marked anew. The trials suspected it, and `TestNewKeysDoNotFailTheFirstSnapshot` shows it. A bucket now keeps its mark while a snapshot is being taken.

[Controllers now sign each request](../../decisions/bucket-signatures.md), with the key that the log has at that moment. That page has the options, the cost, and what stays open for folders.

The tests are `TestSnapshotsAreOutOfARevokedHostsReach`, on real processes, `TestAHostHasNoKeyToTheBucketAndRightsOnlyForItsWork` and `TestOnlyRequestsWithinAHostsRightsAreSigned`.
