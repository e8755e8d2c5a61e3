# The trail said "deleted" of data that stayed

**Superseded in part** by [asking for versions](../../decisions/bucket-versions.md), and by [sweeping again](../../decisions/snapshot-keys.md#late-writes).

The design review of 0.4.0 found it (`versioned-bucket-keeps-deleted-data`). In a bucket with versioning, a `DELETE` only hides its object. In a folder, deletions were not synced, so a power cut could undo them, and a write that had hung could land after its sweep.

A sweep now works from `Remains`, which lists all that still takes room. In a bucket with versioning that is the listing of versions, and `Delete` removes each one. For a folder it syncs, and it fails while this process has a write there that has not returned.

| to learn that a bucket has versioning | verdict |
| --- | --- |
| Ask with `GetBucketVersioning` | Rejected. It takes a right that the manual never asked for, also where there is no versioning. |
| Look for a version's id in answers | Rejected. An id does not show that old data is kept, and objects from before the versioning have none. |
| Delete a key that is not there, and look for `x-amz-delete-marker` | Chosen. It asks the very question. Any later answer with that header counts too. |

To refuse such buckets would have left the clusters that have one with no way to delete. Their keys now need to list and delete versions, and `status` says so if they cannot. Each object there costs a listing beside its deletion.
What 0.4.0 has hidden goes with the next sweep of its series. If none is left to come, it takes a lifecycle rule.

The tests are `TestASeriesInABucket`, on SeaweedFS, `TestAPowerCutUndoesNoSweep` and `TestASweepDoesNotEndWhileAWriteHangs`.

## Still open

A server that has all of a request, whose agent was killed or gave up after 30 s, may store it after the sweep's last listing. S3 has no call that fences a request, and [a later sweep only moves the window](snapshot-shared-rot.md#writes-that-arrive-after-their-sweep).
