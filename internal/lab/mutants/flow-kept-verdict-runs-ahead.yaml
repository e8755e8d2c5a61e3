about: A costly verdict is kept for versions that have yet to come.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/AFlowThatIsHandedBetweenGroupsLosesNothing
    says: wrongly allowed
edits:
  - file: internal/core/flow/share.go
    old: |
      f, p.Policy.HeadOf(r.Tenant), r.Size)
    new: |
      f, p.Policy.HeadOf(r.Tenant)+2, r.Size)
