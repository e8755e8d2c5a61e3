about: A grant names an older version than the step has excused its session from.
tests:
  - package: internal/controller/replica
    run: TestAGrantNamesAVersionNoOlderThanAStepHasSeen
    says: though the step has seen
edits:
  - file: internal/controller/replica/grants.go
    old: |
      r.latest().state.Ledger()
    new: |
      r.State().Ledger()
