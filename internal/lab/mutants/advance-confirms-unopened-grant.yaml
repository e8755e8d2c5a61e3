about: A controller answers from the advance that opens a grant, before hosts have that floor.
sim: No false result is shown
edits:
  - file: internal/core/rollout/window.go
    old: |
      return p.FloorAt != 0 && p.FloorAt <= a.Opened
    new: |
      return v <= a.Cleared
