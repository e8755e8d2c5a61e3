about: Placement puts two VMs of a spread group on one host.
tests:
  - package: internal/controller/state
    run: TestRandomHistoriesKeepEveryVMWithinItsBounds
    says: two members share a host
edits:
  - file: internal/controller/state/place/place.go
    old: |
      s.Load < 1e6 && b.AllowHost(s.Host) &&
    new: |
      s.Load < 1e6 &&
