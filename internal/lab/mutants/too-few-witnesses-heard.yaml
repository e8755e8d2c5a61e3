about: A wait counts from one witness too few, so the rest are a majority.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/leader.go
    old: |
      rollout.Majority(len(panel.Seats)) + 1
    new: |
      rollout.Majority(len(panel.Seats))
      enough = max(enough, 1)
