about: The eBPF program uses a rule before the floor has reached it.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/GrantWaitsForTheFloor
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program_policy.go
    old: |
      p.Var(&rule.from)
    new: |
      p.Var(0)
