about: A flow passes if the floor and the head allow it, whatever the versions between them say.
sim: The floor is the version in force
edits:
  - file: internal/core/policy/verdict.go
    old: |
      if c.life.Has(reached-1) &&
    new: |
      if (c.life.Has(reached-1) || reached < stretch.To && c.life.From <= t.floor) &&
