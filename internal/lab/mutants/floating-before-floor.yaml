about: A floating address reaches its next VM before the last has surely lost it.
sim: One firewall
edits:
  - file: internal/core/policy/floating.go
    old: |
      b.change.floated > t.floor
    new: |
      b.change.placed > t.floor
