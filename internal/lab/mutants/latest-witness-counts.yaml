about: A wait counts from the latest vouch of any witness, though a majority says less.
tests:
  - package: internal/core/lease
    run: TestAWaitCountsFromTheLastVouchOfAMajority/a_minority
    says: enforced is false
edits:
  - file: internal/core/lease/leader.go
    old: |
      times[enough-1]
    new: |
      times[len(times)-1]
