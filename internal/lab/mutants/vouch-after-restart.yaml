about: A restarted witness vouches before it has the roster of sessions.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/witness.go
    old: |
      if !w.whole || session == 0 || w.fenced(host, session) ||
    new: |
      if session == 0 || w.whole && w.fenced(host, session) ||
