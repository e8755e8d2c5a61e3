# A bucket that had lost an object failed all of that VM's later snapshots

The trials of 0.4.0 found it (`lost-object-ends-snapshots`). SeaweedFS lost a volume, and answered 500 for its objects. Each new snapshot failed while it read its parent back, the parent stayed `ready`, and `status` was healthy.

Only a missing or corrupt object counted against a parent. A read that timed out ended the snapshot, since it might still write to its buffer, and the next snapshot chose the same parent.

A host now leaves that buffer behind, stops reading the parent, and sends the rest. To go on reading would cost 30 s for each lost chunk. If its writes succeed, and [the read then fails again](outage-put-snapshots-in-doubt.md), it reports `ParentUnread`.
The log then lists the parent and its series as in doubt, and not as damaged, since nothing is known. A restore does the same if an object fails while the mark can be read.

`status` now fails on such a finding, and on damage. To fail for as long as the snapshot exists was rejected: a tenant may keep it, and the operator could then get a healthy cluster only by deleting a tenant's data.
So the log dates each finding, and naming the repository again answers those before it.

The cost is that a fault of reads alone, if it outlasts that second read, has one snapshot and the next sent whole, and a repository that hangs fails a snapshot after 60 s where it took 30.
The tests are `TestASnapshotDoesWithoutAParentThatCannotBeRead`, `TestARestoreBlamesItsSnapshotOnlyIfTheRestOfTheRepositoryAnswers` and `TestASnapshotThatCannotBeReadIsInDoubtAndTheOperatorIsTold`.

## Giving up sooner

The two reads took 30 s each, so such a snapshot took over a minute. A shorter patience alone would have had every restart of the server resend whole disks.
A read of the parent now ends after 5 s only if the mark can be read at that moment, and the object then fails once more. With SeaweedFS short of a volume, a snapshot of 100 MiB took 18.8 s, in one run on a busy machine.
`TestASnapshotSoonGivesUpALostObjectButSitsOutAnOutage` holds both sides.
