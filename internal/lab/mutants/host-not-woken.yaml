about: A membership concerns only its own VM's host, and not the hosts that admit its group.
sim: One firewall
edits:
  - file: internal/core/rollout/scope.go
    old: |
      l.concernGroups(w, admitting(target))
    new: |
      
