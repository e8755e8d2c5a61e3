about: A flow that was opened under a floating address goes on under another, or none.
sim: One firewall
edits:
  - file: internal/core/flow/floating.go
    old: |
      !ok || rec.floating != p.Floating
    new: |
      !ok
