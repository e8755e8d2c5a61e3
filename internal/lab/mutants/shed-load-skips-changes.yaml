about: An overtaken snapshot is loaded without the changes that were pulled after it.
tests:
  - package: internal/lab/sim
    run: TestAShedTenantIsLoadedWhileItsLargeChangesGoOn
    says: the load has missed a change
edits:
  - file: internal/host/agent/core/shed.go
    old: |
      = append(old.Ops, policy.After(k.Ops, old.To)...),
    new: |
      = old.Ops,
