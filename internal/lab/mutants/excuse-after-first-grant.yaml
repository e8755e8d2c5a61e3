about: A session stays excused from barriers until it says that it has a lease.
tests:
  - package: internal/lab/sim
    run: TestAFirstGrantIsWaitedOut
    says: No lease without what was confirmed
edits:
  - file: internal/core/rollout/excuses.go
    old: |
      v.Granted.IsZero()
    new: |
      !v.Leased
