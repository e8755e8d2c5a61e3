about: A VM stays held for a later disk that is gone.
tests:
  - package: internal/lab/sim/disks
    run: TestRestoresKeepToTheLastSwitch
    says: No VM is held for a disk that nobody has
edits:
  - file: internal/controller/state/store/disk_restore.go
    old: |
      case record == nil && (h == nil || h.Store.Census != 0 || h.Store.Accepted > n.Version):
    new: |
      case record == nil || h == nil:
