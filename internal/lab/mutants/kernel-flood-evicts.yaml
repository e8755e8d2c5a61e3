about: The eBPF program evicts an established connection like any other record.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/AFullVMRefusesAndSparesItsNeighbours
    says: 0 of 32768 connections were refused
edits:
  - file: internal/host/filter/kernel/program/records.go
    old: |
      ne(and(control, layout.StateMask), layout.Established),
    new: |
      
