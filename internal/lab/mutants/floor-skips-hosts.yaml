about: A grant is confirmed before its hosts have acknowledged its floor.
sim: No needless drop
edits:
  - file: internal/core/rollout/planner.go
    old: |
      v.blocker(t, w, p, p.FloorAt,
    new: |
      v.blocker(t, w, p, 0,
