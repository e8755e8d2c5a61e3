about: A host shows life until every witness has disowned it, also those that are cut off with it.
tests:
  - package: internal/lab/sim
    run: TestChangesAreConfirmedSoonAfterAZoneIsLost/zone-cut_of_15
    says: was not confirmed in
edits:
  - file: internal/core/lease/patience.go
    old: |
      !l.ledger.Panel().Blocked(disowns)
    new: |
      slices.ContainsFunc(l.ledger.Panel().Seats, func(s rollout.Seat) bool { return !disowns(s) })
