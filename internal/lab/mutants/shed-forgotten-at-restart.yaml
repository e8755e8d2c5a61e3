about: A restarted agent takes a shed tenant for one that is new to the host.
tests:
  - package: internal/lab/sim
    run: TestAGrantWaitsUntilItsShedTenantIsLoadedAgain
    says: has shed tenant
edits:
  - file: internal/host/agent/core/update.go
    old: |
      forgotSheds := m.Shed && c.profile == nil
    new: |
      forgotSheds := false
