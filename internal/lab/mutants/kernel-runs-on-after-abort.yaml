about: The eBPF program takes the result of a function that met a missing page for a verdict.
tests:
  - package: internal/host/filter/kernel
    run: TestAMissingSheetOpensNothing
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/bpf/builder.go
    old: |
      b.Set(b.aborted, 1)
      	b.Return(Drop)
    new: |
      b.Return(0)
