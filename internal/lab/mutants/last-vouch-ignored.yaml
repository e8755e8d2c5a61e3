about: A wait needs the witnesses' acknowledgements, but ignores when they last vouched.
tests:
  - package: internal/core/lease
    run: TestAWaitCountsFromTheLastVouchOfAMajority/a_majority
    says: enforced is true
edits:
  - file: internal/core/lease/leader.go
    old: |
      later(t.recent[v.ID], t.others)
    new: |
      t.others
