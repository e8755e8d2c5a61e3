about: A grant's barrier counts from the grant's commit, and not from its floor's.
sim: No needless drop
edits:
  - file: internal/core/rollout/planner.go
    old: |
      v.blocker(t, w, p, p.FloorAt,
    new: |
      v.blocker(t, w, p, p.Version,
