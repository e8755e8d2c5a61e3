about: A barrier waits for no host.
sim: One firewall
cluster: One firewall
edits:
  - file: internal/core/rollout/coordinator.go
    old: |
      cleared := c.ledger.version
    new: |
      cleared := c.ledger.version
      if true { return cleared }
