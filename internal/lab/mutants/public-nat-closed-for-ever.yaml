about: A NAT address that its host has given up stays closed to VMs for ever.
tests:
  - package: internal/lab/sim
    run: TestPublicCallsKeepThePromises
    says: "every former NAT address to be open"
edits:
  - file: internal/core/lease/leader.go
    old: |
      l.oldNATs.drained(now, l.ledger.NATsToRelease()...)
    new: |
      l.oldNATs.drained(now)
