about: A fenced lease's wait ignores the panel that is being replaced.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/leader.go
    old: |
      {l.ledger.Panel(), l.ledger.PreviousPanel()}
    new: |
      {l.ledger.Panel()}
