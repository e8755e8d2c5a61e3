about: A host never turns to the witnesses.
sim: No needless drop
edits:
  - file: internal/core/lease/holder.go
    old: |
      Witnesses: h.tries >= 2
    new: |
      Witnesses: false
