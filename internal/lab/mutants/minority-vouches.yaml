about: A host takes its lease from one vouch less than a majority.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/holder.go
    old: |
      [seats-rollout.Majority(seats)]
    new: |
      [min(seats-rollout.Majority(seats)+1, seats-1)]
