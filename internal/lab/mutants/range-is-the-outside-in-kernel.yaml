about: The kernel filter finds no address in a range.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/AFreeAddressOfARangeIsNotTheOutside
    says: "wrongly allowed"
edits:
  - file: internal/host/filter/kernel/program/ranges.go
    old: |
      p.ReturnIf(eq(&q.reached, 0), 1)
    new: |
      p.ReturnIf(eq(&q.reached, 0), 0)
