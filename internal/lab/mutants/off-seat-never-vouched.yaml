about: A witness that is declared off counts as never having vouched.
tests:
  - package: internal/core/lease
    run: TestAWaitCountsFromTheLastVouchOfAMajority/two,_and_one_declared_off
    says: enforced is true
edits:
  - file: internal/core/lease/leader.go
    old: |
      l.tracker.DeclaredOff(seat.Host)
    new: |
      time.Time{}
