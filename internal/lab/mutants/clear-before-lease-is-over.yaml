about: Every barrier is clear of a fenced host as soon as the witnesses have acknowledged its fence.
sim: No lease without what was confirmed
edits:
  - file: internal/core/lease/leader.go
    old: |
      case over:
    new: |
      case true:
