about: A host takes a new zone, whatever its VMs have asked for.
tests:
  - package: internal/controller/state
    run: TestRandomHistoriesKeepEveryVMWithinItsBounds
    says: a VM is in its zone
edits:
  - file: internal/controller/state/store/zone.go
    old: |
      vms := s.VMsOn(h)
    new: |
      var vms []*model.VM
