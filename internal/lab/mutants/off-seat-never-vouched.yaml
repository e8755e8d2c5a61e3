about: A witness that is declared off counts as never having vouched.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/leader.go
    old: |
      l.tracker.DeclaredOff(seat.Host)
    new: |
      time.Time{}
