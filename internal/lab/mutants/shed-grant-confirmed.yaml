about: A grant waits for a shed tenant only as long as for one that is new to the host.
tests:
  - package: internal/lab/sim
    run: TestAGrantWaitsUntilItsShedTenantIsLoadedAgain
    says: has shed tenant
edits:
  - file: internal/core/rollout/loads.go
    old: |
      return l.shed || (v.Leased
    new: |
      return (v.Leased
