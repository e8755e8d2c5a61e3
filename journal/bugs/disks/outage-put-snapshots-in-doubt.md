# A bucket's outage put sound snapshots in doubt

The trials of [an earlier fix](lost-object-ended-snapshots.md) found it before its release (`bucket-outage-condemns-series`). A bucket answered 503 to everything for 40 s during a snapshot. The VM's earlier snapshots were then in doubt, and `status` failed until the operator acted.

A read of the parent gave up after 30 s, and the writes that followed outlasted the outage. That passed for a repository that answers but has lost an object. A restore did likewise if the outage ended while it checked the mark.

Both now repeat the read once the repository has answered, and blame the snapshot only if that fails too.

The cost is 30 s more where an object is in fact lost. The snapshot that meets the outage still sends the rest of its disk whole.
The test is `TestAnOutageThatEndsAsAReadGivesUpPutsNoSnapshotInDoubt`.
