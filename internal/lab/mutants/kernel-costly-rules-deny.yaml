about: The eBPF program takes a search of rules that was cut short for a denial.
tests:
  - package: internal/host/filter/kernel
    run: TestARefusedVerdictChangesNothing
    says: "among rules, step"
edits:
  - file: internal/host/filter/kernel/program/verdict.go
    old: |
      p.If(gt(&q.reached, floor), func() { p.spend(roundEffort) })
    new: |
      p.ReturnIf(all(gt(&q.reached, floor), gt(&q.effort, &q.limit), gt(side, add(&q.reached, 100))), denial)
      p.If(gt(&q.reached, floor), func() { p.spend(roundEffort) })
