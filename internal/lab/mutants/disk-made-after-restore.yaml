about: A disk that a backup has as new is made blank after the restore.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: No VM boots a blank disk unasked
edits:
  - file: internal/controller/state/apply/disk_restore.go
    old: |
      restored.State, restored.Refusal, restored.Reclaimed, restored.RanOn = vm.DiskReady, "", false, false
    new: |
      restored.Refusal, restored.Reclaimed, restored.RanOn = "", false, false
