about: An old copy of a store passes for the store.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: No old copy boots
edits:
  - file: internal/core/reconcile/disks.go
    old: |
      case found.Generation < want.Generation:
    new: |
      case false:
