about: The eBPF program evicts an established connection like any other record.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/AFullVMRefusesAndSparesItsNeighbours
    says: needless drop
edits:
  - file: internal/host/filter/kernel/program_records.go
    old: |
      ne(and(control, stateMask), established),
    new: |
      
