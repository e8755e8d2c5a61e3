about: The eBPF program allows a flow whose verdict is over its limit.
tests:
  - package: internal/host/filter/kernel
    run: TestARefusedVerdictChangesNothing
    says: "no verdict was refused"
edits:
  - file: internal/host/filter/kernel/program/verdict.go
    old: |
      p.ReturnIf(gt(&q.effort, &q.limit), packet.FlowLimit)
    new: |
      p.ReturnIf(gt(&q.effort, &q.limit), 0)
