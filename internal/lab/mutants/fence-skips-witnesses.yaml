about: A fenced lease's wait ignores the witnesses.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/leader.go
    old: |
      last = v.OldPanels
    new: |
      if true { return l.granted(v), true }
