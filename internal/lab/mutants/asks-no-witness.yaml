about: A host never turns to the witnesses.
sim: No needless drop
edits:
  - file: internal/core/lease/holder.go
    old: |
      a.Witnesses, a.Waited = true,
    new: |
      h.from.After(h.heard); a.Witnesses { a.Witnesses = false
