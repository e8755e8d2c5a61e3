about: A grant is confirmed before its hosts have acknowledged its floor.
sim: No needless drop
edits:
  - file: internal/core/rollout/planner.go
    old: |
      t.held(w, p, p.FloorAt) ||
    new: |
      
