about: A suspension only stops the VMs, so a host that has not heard of it is never waited for.
tests:
  - package: internal/lab/sim
    run: TestSuspensionsKeepThePromises
    says: "One firewall"
edits:
  - file: internal/controller/state/tenant_quarantine.go
    old: |
      len(ed.tenant.Quarantines) > 0, len(ed.quarantines) > 0
    new: |
      len(ed.tenant.Quarantines) > 0 && !ed.tenant.Quarantines[0].Suspends, len(ed.quarantines) > 0 && !ed.quarantines[0].Suspends
