about: A witness that has heard of its revocation takes a grant from a leader that has yet to apply that.
tests:
  - package: internal/host/agent/core
    run: TestALeaderThatHasYetToApplyARevocationRenewsNoWitness
    says: counts as renewed
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      g.Version >= c.revokedAt
    new: |
      true
