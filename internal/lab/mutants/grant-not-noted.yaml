about: The leader does not note when it grants a lease.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/leader.go
    old: |
      v.Granted, v.Asked = now, r.Asked
    new: |
      _ = now
