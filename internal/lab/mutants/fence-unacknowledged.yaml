about: A witness's word from before a fence counts as its acknowledgement.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/leader.go
    old: |
      t.head >= v.FencedAt
    new: |
      true
