about: The kernel filter passes what a block denies.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/.*BlockBeats
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/blocks.go
    old: |
      p.ReturnIf(eq(&q.reached, 0), packet.Blocked)
    new: |
      _ = packet.Blocked
