about: A flow needs one rule that lasts the whole window.
sim: No needless drop
edits:
  - file: internal/core/policy/verdict.go
    old: |
      if r.Has(reached) &&
    new: |
      if r.Has(reached) && r.To == id.Forever &&
