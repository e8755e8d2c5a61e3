about: An egress rule concerns only its group's hosts, and not those where its flows are judged.
sim: One firewall
edits:
  - file: internal/core/rollout/scope.go
    old: |
      l.concernResponders(w, &op.Rule)
    new: |
      
