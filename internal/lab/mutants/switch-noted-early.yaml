about: A switch is noted before the new disk is made, and a restore believes that.
tests:
  - package: internal/controller/state
    run: TestNoVMIsHeldForADiskThatItNeverWentOnWith
    says: never made
edits:
  - file: internal/controller/state/apply/disk_notes.go
    old: |
      d.Noting != nil || d.State != vm.DiskReady || d.Fault
    new: |
      d.Noting != nil || d.Fault
