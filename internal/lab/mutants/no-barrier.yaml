about: A barrier waits for no host.
sim: One firewall
cluster: One firewall
edits:
  - file: internal/core/rollout/planner.go
    old: |
      if version <= v.everywhere {
    new: |
      if true {
