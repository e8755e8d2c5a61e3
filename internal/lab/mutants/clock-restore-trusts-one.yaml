about: After a restore, the lone voter's wall clock says how old the backup is.
tests:
  - package: internal/controller/clock
    run: TestNoOneClockEndsOrRevivesAnythingAfterARestore
    says: "during the review"
edits:
  - file: internal/controller/clock/resume.go
    old: |
      electors = max(electors, 2)
    new: |
      electors = max(electors, 1)
