about: The leader notes a replayed request as a new grant.
tests:
  - package: internal/lab/sim
    run: TestAReplayedRequestAddsToNoWait
    says: for the lease to be lost
edits:
  - file: internal/core/lease/leader.go
    old: |
      r.Asked > v.Asked
    new: |
      true
