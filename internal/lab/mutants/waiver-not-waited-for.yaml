about: A barrier is clear of a fenced host a lease after its commit, though the leader has waived a grant since.
tests:
  - package: internal/lab/sim
    run: TestAWaivedGrantIsWaitedOut
    says: No lease without what was confirmed
edits:
  - file: internal/core/lease/leader.go
    old: |
      later(v.Vouched, v.Waived)
    new: |
      v.Vouched
