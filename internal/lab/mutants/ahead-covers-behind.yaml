about: A host's word on its other tenants passes the barrier of the one that it is behind with.
tests:
  - package: internal/lab/sim
    run: TestAChangeIsConfirmedWhileItsHostTakesInANeighboursLargeOne
    says: of lease left with the head of tenant
edits:
  - file: internal/core/wire/ack.go
    old: |
      t != id.Fleet && !slices.Contains(a.Except, t)
    new: |
      t != id.Fleet
