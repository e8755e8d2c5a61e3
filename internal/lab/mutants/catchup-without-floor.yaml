about: A host that has pulled a tenant's changes acknowledges its grants without the floor that opens them.
sim: No lease without what was confirmed
edits:
  - file: internal/host/agent/core/edits.go
    old: |
      Tenant: k.Tenant, Floor: k.Floor, Ops:
    new: |
      Tenant: k.Tenant, Ops:
