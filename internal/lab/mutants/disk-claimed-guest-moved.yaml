about: A guest whose disk is claimed is moved off a lost host, since no report says that it ran.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: No VM
edits:
  - file: internal/controller/state/apply/vm_disk.go
    old: |
      return v.HasRun || v.Disk != 0 && w.Disk(v.Disk).MayHoldData()
    new: |
      return v.HasRun
