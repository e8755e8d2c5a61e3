about: A NAT address that its host has given up is a stranger's while packets from it are still on their way.
tests:
  - package: internal/lab/sim
    run: TestPublicCallsKeepThePromises
    says: "One firewall"
edits:
  - file: internal/core/lease/leader.go
    old: |
      l.oldNATs.drained(now, l.ledger.NATsToRelease()...)
    new: |
      l.ledger.NATsToRelease()
