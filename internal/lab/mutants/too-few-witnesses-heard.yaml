about: A wait counts from one witness too few, so the rest are a majority.
tests:
  - package: internal/core/lease
    run: TestAWaitCountsFromTheLastVouchOfAMajority/two,_and_one_that_is_silent
    says: enforced is true
edits:
  - file: internal/core/lease/leader.go
    old: |
      rollout.Blocking(len(panel.Seats))
    new: |
      max(rollout.Blocking(len(panel.Seats))-1, 1)
