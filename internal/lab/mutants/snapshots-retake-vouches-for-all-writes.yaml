about: A host that takes a snapshot again vouches for the writes of the earlier attempt, so nothing sweeps those that arrive late.
tests:
  - package: internal/lab/sim/disks
    run: TestSnapshotsKeepTheirPromises
    says: are left over
edits:
  - file: internal/core/reconcile/snapshots.go
    old: |
      t.attempts[a.Snapshot.ID] == 1
    new: |
      t.attempts[a.Snapshot.ID] >= 0
