about: A host takes a status for shown in a new session.
sim: Progress once healed
edits:
  - file: internal/host/agent/core/reports.go
    old: |
      r.doubtAll()
    new: |
      _ = r.doubtAll
