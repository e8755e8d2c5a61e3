about: A new witness sends its host's head as that of its fences.
tests:
  - package: internal/lab/sim
    run: TestANewWitnessThatLacksFencesCountsTowardsNoLoss
    says: was written off
edits:
  - file: internal/host/agent/core/update.go
    old: |
      a.Vouches.Head = c.fencesHead()
    new: |
      a.Vouches.Head = max(c.complete, c.fencesHead())
