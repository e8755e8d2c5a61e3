about: The eBPF program takes a reply whose verdict is over its limit for an initiator's packet.
tests:
  - package: internal/host/filter/kernel
    run: TestARefusedVerdictChangesNothing
    says: "want: "
edits:
  - file: internal/host/filter/kernel/program/flow.go
    old: |
      p.ReturnIf(eq(reason, packet.FlowLimit), reason)
    new: |
      
