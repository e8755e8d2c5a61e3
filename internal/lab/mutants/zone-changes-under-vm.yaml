about: A host takes a new zone, whatever its VMs have asked for.
tests:
  - package: internal/controller/state
    run: TestRandomHistoriesKeepEveryVMWithinItsBounds
    says: a VM is in its zone
edits:
  - file: internal/controller/state/fleet_zone.go
    old: |
      vms := s.vmsOn(h)
    new: |
      var vms []*VM
