about: A load forgets its snapshot whenever its tenant is shed again.
tests:
  - package: internal/lab/sim
    run: TestAShedTenantIsLoadedWhileItsLargeChangesGoOn
    says: the load has not ended
edits:
  - file: internal/host/agent/core/shed.go
    old: |
      true, cmp.Or(l.resumesFrom, l.since)
    new: |
      true, 0
