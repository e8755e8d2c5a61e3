about: The leader does not note when it grants a lease.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/book.go
    old: |
      later(v.Granted, n.came), n.Asked
    new: |
      v.Granted, n.Asked
