about: A floating address reaches its next VM before the last has surely lost it.
sim: One firewall
edits:
  - file: internal/core/policy/floating.go
    old: |
      if b.varied[i].Floating != b.varied[0].Floating {
          return 0
    new: |
      if b.varied[i].Floating != b.varied[0].Floating {
          return b.varied[len(b.varied)-1].Floating
