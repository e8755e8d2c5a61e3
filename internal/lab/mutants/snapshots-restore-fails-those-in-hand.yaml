about: A restore of the cluster fails, and so sweeps, a snapshot that may have become ready since the backup.
tests:
  - package: internal/lab/sim/disks
    run: TestSnapshotsKeepTheirPromises
    says: stays whole
edits:
  - file: internal/controller/state/tenant_snapshot_work.go
    old: |
      for _, s := range w.snapshotsUnderWay() {
    new: |
      for _, s := range w.snapshotsUnderWay() {
      	w.failSnapshot(s, "restored")
      }
      for _, s := range w.snapshotsUnderWay() {
