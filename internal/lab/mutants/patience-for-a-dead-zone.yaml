about: Many late hosts get patience whether or not they show life.
tests:
  - package: internal/lab/sim
    run: TestChangesAreConfirmedSoonAfterAZoneIsLost/power_of_15
    says: was not confirmed in
edits:
  - file: internal/core/lease/patience.go
    old: |
      if l.hears(now, slot, within) {
    new: |
      if true {
