about: A wait has no margin for the drift of clocks.
sim: No lease outlives its session
edits:
  - file: internal/core/timing/timing.go
    old: |
      lease + lease*21/1000
    new: |
      lease
