about: A schedule prunes a snapshot of which a disk is still to be made.
tests:
  - package: internal/lab/sim/disks
    run: TestSchedulesKeepTheirPromises
    says: A schedule prunes only its own
edits:
  - file: internal/controller/state/store/schedule.go
    old: |
      case s.SnapshotReaders(found.ID) == 0:
    new: |
      default:
