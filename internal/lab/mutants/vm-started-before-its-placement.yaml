about: A host starts a VM whose tenant it has only from before the VM was placed there.
tests:
  - package: internal/host/agent/core
    run: TestAVMStartsOnlyOnceItsTenantHasCaughtUpWithItsPlacement
    says: the VM waits
edits:
  - file: internal/host/agent/core/assignment.go
    old: |
      return !has(c.held, spec.Tenant) || c.headOf(spec.Tenant) < spec.Placed
    new: |
      return !has(c.held, spec.Tenant)
