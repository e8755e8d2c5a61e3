about: A copy that was taken while its guest ran boots after a power cut.
tests:
  - package: internal/lab/sim/disks
    run: TestNoOldDiskBootsUnlessItIsAccepted
    says: No old copy boots
edits:
  - file: internal/core/reconcile/disks.go
    old: |
      case folder.CopiedInRun:
    new: |
      case false:
