about: A schedule counts the snapshots that have failed among those that it keeps.
tests:
  - package: internal/lab/sim/disks
    run: TestSchedulesKeepTheirPromises
    says: A schedule prunes only its own
edits:
  - file: internal/controller/state/store/schedule.go
    old: |
      case !found.Scheduled || found.State != model.SnapshotReady:
    new: |
      case found.State != model.SnapshotReady:
      keep--
      case !found.Scheduled:
