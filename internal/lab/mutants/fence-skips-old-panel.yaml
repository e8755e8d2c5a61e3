about: A fenced lease's wait ignores the panel that is being replaced.
sim: No lease outlives its session
edits:
  - file: internal/core/rollout/tracker.go
    old: |
      knows(&t.ledger.panel) && knows(&t.ledger.previous)
    new: |
      knows(&t.ledger.panel)
