about: A wait needs the witnesses' acknowledgements, but ignores when they last vouched.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/leader.go
    old: |
      later(t.recent[v.ID], t.others)
    new: |
      t.others
