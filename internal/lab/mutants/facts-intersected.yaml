about: A flow needs one rule that lasts the whole window.
sim: No needless drop
edits:
  - file: internal/core/policy/verdict.go
    old: |
      if c.life.To == c.version {
    new: |
      if false {
