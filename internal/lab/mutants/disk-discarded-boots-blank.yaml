about: A VM whose disk is discarded starts again from its image.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: No VM boots a blank disk unasked
edits:
  - file: internal/controller/state/change/disk.go
    old: |
      v.DiskLost, v.Stopped, v.Suspended, v.MakesDisk = true, true, false, false
    new: |
      v.MakesDisk = false
