about: A host never turns to the witnesses.
sim: No needless drop
edits:
  - file: internal/core/lease/holder.go
    old: |
      h.from.After(h.heard); a.Witnesses {
    new: |
      h.from.After(h.heard); a.Witnesses { a.Witnesses = false
