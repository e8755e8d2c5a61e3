about: The eBPF program uses a rule before the floor has reached it.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/GrantWaitsForTheFloor
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/policy.go
    old: |
      p.Var(&rule.From)
    new: |
      p.Var(0)
