about: A grant is confirmed before its hosts have acknowledged its floor.
sim: No needless drop
edits:
  - file: internal/core/rollout/planner.go
    old: |
      t.blocker(w, p, p.FloorAt);
    new: |
      t.blocker(w, p, 0);
