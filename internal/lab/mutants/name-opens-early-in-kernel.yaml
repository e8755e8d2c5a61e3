about: The kernel filter lets a rule for a DNS name count before the floor has reached it.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/ARevocationCutsAFlowByName
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/domains.go
    old: |
      p.Set(&q.reached, &n.From)
    new: |
      p.Set(&q.reached, 0)
