about: A costly verdict is kept for versions that have yet to come.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/AFlowThatIsHandedBetweenGroupsLosesNothing
    says: wrongly allowed
edits:
  - file: internal/core/flow/share.go
    old: |
      f, p.Policy.Head, r.Size)
    new: |
      f, p.Policy.Head+2, r.Size)
