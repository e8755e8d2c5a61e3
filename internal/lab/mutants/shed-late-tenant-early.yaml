about: A host sheds a tenant that is only late while its lease has seconds to run.
tests:
  - package: internal/lab/sim
    run: TestATenantThatIsOnlyLateIsShedOnly
    says: whether a tenant was shed
edits:
  - file: internal/host/agent/core/shed.go
    old: |
      c.leasedUntil.Add(-lastMoment)
    new: |
      c.leasedUntil.Add(-timing.Shed)
