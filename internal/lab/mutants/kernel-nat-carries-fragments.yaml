about: The start of a fragmented answer to the NAT address reaches a VM.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/FragmentsNeedAFloatingAddress
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/gate.go
    old: |
      g.If(g.isFragment(), func() {
    new: |
      g.If(ne(0, 0), func() {
