about: The vouches of a panel are forgotten when it is retired.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/leader.go
    old: |
      last = v.OldPanels
    new: |
      last = l.elected
