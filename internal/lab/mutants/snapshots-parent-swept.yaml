about: A deleted snapshot is swept while a child that shares its objects is being taken.
tests:
  - package: internal/lab/sim/disks
    run: TestSnapshotsKeepTheirPromises
    says: stays whole
edits:
  - file: internal/controller/state/store/snapshot_work.go
    old: |
      return s.snapshots.children.Get(snapshot.ID) > 0
    new: |
      return false
  - file: internal/controller/state/store/snapshot_work.go
    old: |
      if snapshot.Parent != 0 {
    new: |
      if s.snapshots.all.Get(snapshot.Parent) != nil {
