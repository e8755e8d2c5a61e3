about: Placement puts two VMs of a spread group on one host.
tests:
  - package: internal/controller/state
    run: TestRandomHistoriesKeepEveryVMWithinItsBounds
    says: two members share a host
edits:
  - file: internal/controller/state/fleet_placement.go
    old: |
      s.load < 1e6 && b.allowHost(s.host) &&
    new: |
      s.load < 1e6 &&
