about: A source boots a disk that it has given up.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: "seed "
edits:
  - file: internal/core/reconcile/handover.go
    old: |
      return folder != nil && folder.GivenUp()
    new: |
      return folder != nil && false
