about: A witness whose seat was off vouches again without the fences of that time.
tests:
  - package: internal/core/lease
    run: TestAWitnessWhoseSeatWasOffNeedsTheFencesUpToItsJoin
    says: written off without it
edits:
  - file: internal/core/lease/witness.go
    old: |
      w.fences.at < session.Joined()
    new: |
      false
