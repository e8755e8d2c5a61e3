about: A fenced lease's wait starts before the witnesses know of the fence.
sim: No lease outlives its session
edits:
  - file: internal/core/rollout/tracker.go
    old: |
      knows(&t.ledger.panel) && knows(&t.ledger.previous)
    new: |
      true || knows(nil)
