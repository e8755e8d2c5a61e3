about: A flow passes if the floor and the head allow it, whatever the versions between them say.
sim: The floor is the version in force
edits:
  - file: internal/core/policy/verdict.go
    old: |
      if r.Has(reached) &&
    new: |
      if (r.Has(reached) || reached > stretch.From && r.To == id.Forever) &&
