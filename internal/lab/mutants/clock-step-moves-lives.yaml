about: Ends that were given as lives move with the date.
tests:
  - package: internal/controller/clock
    run: TestLivesAndDatesFollowTrueTime
    says: "outlasts its end"
edits:
  - file: internal/controller/state/change/term.go
    old: |
      t.Life != 0} }
    new: |
      false} }
