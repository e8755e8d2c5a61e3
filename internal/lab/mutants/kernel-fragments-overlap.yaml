about: The eBPF program passes fragments that overlap.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/Fragments
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/fragments.go
    old: |
      lt(from, &q.To)), overlaps, 1)
    new: |
      lt(from, &q.To)), overlaps, 0)
  - file: internal/host/filter/kernel/program/fragments.go
    old: |
      p.SetIf(ne(from, next), first, 0)
    new: |
      p.SetIf(gt(from, next), first, 0)
