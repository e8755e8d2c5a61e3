about: A restore of the cluster fails, and so sweeps, a snapshot that may have become ready since the backup.
tests:
  - package: internal/lab/sim/disks
    run: TestSnapshotsKeepTheirPromises
    says: stays whole
edits:
  - file: internal/controller/state/apply/snapshot_work.go
    old: |
      for _, s := range w.SnapshotsUnderWay() {
    new: |
      for _, s := range w.SnapshotsUnderWay() {
      	w.failSnapshot(s, "restored")
      }
      for _, s := range w.SnapshotsUnderWay() {
