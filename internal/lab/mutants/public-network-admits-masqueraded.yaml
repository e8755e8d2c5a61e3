about: A rule for a network that holds a host's address admits that host's VMs.
tests:
  - package: internal/lab/sim
    run: TestPublicCallsKeepThePromises
    says: "One firewall"
edits:
  - file: internal/core/policy/public.go
    old: |
      r.Peer == 0 && r.CIDR.Bits == 0
    new: |
      r.Peer == 0
