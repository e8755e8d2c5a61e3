about: A host takes its session's first lease from a grant whose version is waived.
tests:
  - package: internal/host/agent/core
    run: TestAWaiverOnlyExtendsALease
    says: its first lease
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      !asked.IsZero() && c.memo.Leased
    new: |
      !asked.IsZero()
