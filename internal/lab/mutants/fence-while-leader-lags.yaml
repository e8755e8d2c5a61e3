about: A leader whose state is behind its log fences the hosts whose pulls wait for that.
tests:
  - package: internal/lab/sim
    run: TestAHostIsNotBlamedForAPullThatTheLeaderHoldsUp
    says: is dark
edits:
  - file: internal/core/lease/patience.go
    old: |
      l.book.lag() > timing.WitnessSilence
    new: |
      false
