about: A host takes a snapshot of an old copy of a disk.
tests:
  - package: internal/lab/sim/disks
    run: TestSnapshotsKeepTheirPromises
    says: takes a snapshot of a copy
edits:
  - file: internal/core/reconcile/snapshots.go
    old: |
      case d.sound(disk) == nil:
    new: |
      case d.folders[order.Disk] == nil:
