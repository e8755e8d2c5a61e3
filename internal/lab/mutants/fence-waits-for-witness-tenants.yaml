about: A witness acknowledges a fence only once it has all its tenants' changes.
tests:
  - package: internal/lab/sim
    run: TestAWitnessThatLacksATenantsChangesHoldsUpNoLoss
    says: for the loss
edits:
  - file: internal/controller/replica/sharing.go
    old: |
      a.Vouches.Head
    new: |
      min(a.Head, a.Vouches.Head)
