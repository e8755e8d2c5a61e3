about: A host that hears nothing goes on being granted leases until its fence.
tests:
  - package: internal/lab/sim
    run: TestChangesAreConfirmedSoonAfterAZoneIsLost/deaf
    says: was not confirmed in
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      c.holder.SeemsDeaf(now, len(c.seats))
    new: |
      false
