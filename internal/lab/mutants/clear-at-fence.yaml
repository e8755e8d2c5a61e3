about: A barrier is clear of a fenced host before its version is a lease old.
sim: No lease without what was confirmed
edits:
  - file: internal/core/lease/leader.go
    old: |
      VersionAt(now.Add(-wait))
    new: |
      VersionAt(now)
