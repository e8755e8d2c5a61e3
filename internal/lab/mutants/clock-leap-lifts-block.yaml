about: A block that ends at a date is lifted as soon as the date leaps past that.
tests:
  - package: internal/controller/clock
    run: TestALeapOfTheDateLiftsNoBlockUntilItHasStoodForADay
    says: "early"
edits:
  - file: internal/controller/state/model/block.go
    old: |
      + cal.leapt(b.TimedAt, now)
    new: |
      + 0
