about: A barrier is clear of a fenced host a lease after its commit, whatever the witnesses have vouched since.
sim: No lease without what was confirmed
edits:
  - file: internal/core/lease/leader.go
    old: |
      later(v.Vouched, v.Waived)
    new: |
      v.Waived
