about: The vouches of a panel are forgotten when it is retired.
tests:
  - package: internal/core/lease
    run: TestAWaitCountsFromTheLastVouchOfAMajority/a_panel_that_has_been_retired
    says: enforced is true
edits:
  - file: internal/core/lease/leader.go
    old: |
      last = v.OldPanels
    new: |
      last = l.elected
