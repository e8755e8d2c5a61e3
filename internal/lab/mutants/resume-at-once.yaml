about: The hold after a restore ends as soon as the last host has joined.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/leader.go
    old: |
      return now.Sub(l.rejoined) >= timing.Outlast(timing.Lease)
    new: |
      return true
