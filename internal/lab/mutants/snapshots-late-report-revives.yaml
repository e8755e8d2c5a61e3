about: The late report of a capture counts as that of the sweep of a snapshot which has failed or been deleted since.
tests:
  - package: internal/lab/sim/disks
    run: TestSnapshotsKeepTheirPromises
    says: leave nothing
edits:
  - file: internal/controller/state/tenant_snapshot_work.go
    old: |
      r.Status.SnapshotJob != found.job()
    new: |
      r.Status.Task != vm.TakeSnapshot && found.State == SnapshotCreating
