about: A host never turns to the witnesses.
sim: No needless drop
edits:
  - file: internal/core/lease/holder.go
    old: |
      a.Witnesses, a.Waited = true,
    new: |
      a.Witnesses, a.Waited = false,
