about: A grant waits no more for a shed tenant than for one that is new to the host.
tests:
  - package: internal/lab/sim
    run: TestAGrantWaitsUntilItsShedTenantIsLoadedAgain
    says: has shed tenant
edits:
  - file: internal/core/rollout/loads.go
    old: |
      (v.loading[i].shed || t.restores(of)
    new: |
      (t.restores(of)
