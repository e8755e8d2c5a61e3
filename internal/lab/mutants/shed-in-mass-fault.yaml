about: Hosts are told to shed a tenant even while so many are late that none will be fenced.
tests:
  - package: internal/lab/sim
    run: TestNoTenantIsShedWhileEveryHostIsSlowToGetItsChange
    says: the host is dark for the other tenant
edits:
  - file: internal/core/lease/book.go
    old: |
      b.prompt && p.owed != 0
    new: |
      p.owed != 0
