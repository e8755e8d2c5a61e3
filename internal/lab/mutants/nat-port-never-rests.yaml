about: An ended flow's port goes to another tenant at once.
tests:
  - package: internal/core/nat
    run: TestAPortGoesToAnotherTenantOnlyOnceItHasRested
    says: another tenant has
edits:
  - file: internal/core/nat/table.go
    old: |
      case m == nil || !m.holdsPort(now):
    new: |
      case m == nil || m.ended || !m.holdsPort(now):
