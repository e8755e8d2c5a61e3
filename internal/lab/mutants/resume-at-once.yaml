about: The hold after a restore ends as soon as the last host has joined.
tests:
  - package: internal/core/lease
    run: TestAHoldEndsALeaseAfterTheLastHostHasJoined
    says: the hold ended
edits:
  - file: internal/core/lease/leader.go
    old: |
      return now.Sub(l.rejoined) >= timing.Outlast(timing.Lease)
    new: |
      return true
