about: A host acknowledges its head, though it has left a tenant behind.
sim: No lease without what was confirmed
edits:
  - file: internal/host/agent/core/position.go
    old: |
      p.complete = min(p.complete, p.behind[i].head)
    new: |
      _ = i
