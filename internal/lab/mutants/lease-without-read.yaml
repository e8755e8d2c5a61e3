about: A replica grants a lease from its own copy of the state.
tests:
  - package: internal/lab/sim
    run: TestAReplicaThatIsCutFromItsPeersGrantsNothing
    says: No lease outlives its session
edits:
  - file: internal/controller/replica/renewals.go
    old: |
      g.batches = append(g.batches, b)
    new: |
      b.version = 1
      g.batches = append(g.batches, b)
  - file: internal/controller/replica/renewals.go
    old: |
      leader == 0
    new: |
      false
