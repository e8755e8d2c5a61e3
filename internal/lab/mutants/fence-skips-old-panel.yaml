about: A fenced lease's wait ignores the panel that is being replaced.
sim: No lease without what was confirmed
tests:
  - package: internal/core/lease
    run: TestAWaitCountsFromTheLastVouchOfAMajority/a_panel_that_is_being_replaced
    says: enforced is true
edits:
  - file: internal/core/lease/leader.go
    old: |
      {l.ledger.Panel(), l.ledger.PreviousPanel()}
    new: |
      {l.ledger.Panel()}
