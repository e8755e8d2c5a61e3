about: A suspension only stops the VMs, so a host that has not heard of it is never waited for.
tests:
  - package: internal/lab/sim
    run: TestSuspensionsKeepThePromises
    says: "One firewall"
edits:
  - file: internal/controller/state/change/quarantine.go
    old: |
      len(ed.Tenant.Quarantines) > 0, len(ed.Quarantines) > 0
    new: |
      len(ed.Tenant.Quarantines) > 0 && !ed.Tenant.Quarantines[0].Suspends, len(ed.Quarantines) > 0 && !ed.Quarantines[0].Suspends
