about: The eBPF program takes a walk of a VM's forms that was cut short for a denial.
tests:
  - package: internal/host/filter/kernel
    run: TestARefusedVerdictChangesNothing
    says: "among forms, step"
edits:
  - file: internal/host/filter/kernel/program/verdict.go
    old: |
      p.spend(1)
    new: |
      p.ReturnIf(all(ge(&q.effort, &q.limit), gt(&q.effort, 100), gt(sub(&f.from, &q.reached), 100)), packet.NoIngressRule)
      p.spend(1)
