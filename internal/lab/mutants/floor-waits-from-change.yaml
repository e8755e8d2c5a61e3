about: A grant's barrier counts from the grant's commit, and not from its floor's.
sim: No needless drop
edits:
  - file: internal/core/rollout/planner.go
    old: |
      t.blocker(w, p, p.FloorAt)
    new: |
      t.blocker(w, p, p.Version)
