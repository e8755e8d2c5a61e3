about: A host deletes a disk that its assignment lacks.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: No disk is lost
edits:
  - file: internal/core/reconcile/disks.go
    old: |
      return folder.Blank && d.trusted
    new: |
      return d.trusted
