about: The eBPF program skips the versions before a checkpoint for a flow that it never judged by them.
tests:
  - package: internal/host/filter/kernel
    run: TestAnOpenFlowPaysForALongWindowOnce
    says: "wrongly allowed"
edits:
  - file: internal/host/filter/kernel/program/verdict.go
    old: |
      ge(shr(&p.flow.control, layout.StampShift), &c.Update),
    new: |
      
