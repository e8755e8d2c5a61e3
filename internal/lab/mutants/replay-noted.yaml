about: The leader notes a replayed request as a new grant.
tests:
  - package: internal/lab/sim
    run: TestAReplayedRequestAddsToNoWait
    says: for the lease to be lost
edits:
  - file: internal/core/lease/book.go
    old: |
      r.Asked <= p.asked
    new: |
      false
