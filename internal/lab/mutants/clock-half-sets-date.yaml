about: Half of the clocks count as most.
tests:
  - package: internal/controller/clock
    run: TestOneWrongClockOfTwoEndsAndProlongsNoRule
    says: "the date has moved"
edits:
  - file: internal/controller/clock/keeper.go
    old: |
      n := electors/2 + 1
    new: |
      n := (electors + 1) / 2
