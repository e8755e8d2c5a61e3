about: A disk boots though it is behind the log.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: No old copy boots
edits:
  - file: internal/core/reconcile/disks.go
    old: |
      case folder.Generation < disk.Generation:
    new: |
      case false:
