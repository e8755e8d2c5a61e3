about: A new NAT address calls the floating pools before every host knows it.
tests:
  - package: internal/lab/sim
    run: TestPublicCallsKeepThePromises
    says: "One firewall"
edits:
  - file: internal/core/rollout/nat.go
    old: |
      h.NATAwaits = l.version
    new: |
      h.NATAwaits = 0
