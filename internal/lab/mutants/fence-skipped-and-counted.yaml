about: The leader takes a new witness's head for that of its fences.
tests:
  - package: internal/lab/sim
    run: TestANewWitnessThatLacksFencesCountsTowardsNoLoss
    says: witnesses that lack its fence
edits:
  - file: internal/controller/replica/sharing.go
    old: |
      a.Vouches.Head
    new: |
      a.Reached()
