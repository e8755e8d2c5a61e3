about: A floating address reaches its next VM before the last has surely lost it.
sim: One firewall
edits:
  - file: internal/core/policy/floating.go
    old: |
      if t.unpack(a, &b.vm, &buf).Floating != floating {
          return 0
    new: |
      if t.unpack(a, &b.vm, &buf).Floating != floating {
          return floating
