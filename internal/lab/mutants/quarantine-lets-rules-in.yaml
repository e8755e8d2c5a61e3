about: A rule that a tenant adds during its quarantine reaches the hosts.
sim: One firewall
edits:
  - file: internal/controller/state/change/quarantine.go
    old: |
      if !was && !now {
    new: |
      if was == now {
