about: A new leader does not take every host as granted at its election.
tests:
  - package: internal/core/lease
    run: TestANewLeaderWaitsOutGrantsThatItNeverSaw
    says: lost while its last grant
edits:
  - file: internal/core/lease/leader.go
    old: |
      return later(later(v.Granted, v.Seen), l.elected)
    new: |
      return later(v.Granted, v.Seen)
