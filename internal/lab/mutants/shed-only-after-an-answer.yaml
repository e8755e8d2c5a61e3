about: A host sheds a tenant only as an answer comes, and lets its lease end while it keeps a newer grant.
tests:
  - package: internal/lab/sim
    run: TestAnOutageJustBeforeAHostMustShedCostsItNoLease
    says: the host is dark for the other tenant
edits:
  - file: internal/host/agent/core/shed.go
    old: |
      if now.Before(c.leasedUntil) {
    new: |
      if false {
