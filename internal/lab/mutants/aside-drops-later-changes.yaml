about: A host forgets the changes that follow an edit which it is preparing.
tests:
  - package: internal/lab/sim
    run: TestAChangeIsConfirmedWhileItsHostTakesInANeighboursLargeOne
    says: of the neighbour's rules
edits:
  - file: internal/host/agent/core/aside.go
    old: |
      = append(a.rest.Ops, ops...), max
    new: |
      = a.rest.Ops, max
