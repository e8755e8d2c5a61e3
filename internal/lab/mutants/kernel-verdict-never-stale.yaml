about: The eBPF program trusts a record's verdict after the window has changed.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/RevocationCutsOpenFlows
    says: wrongly allowed
  - package: internal/host/filter/kernel
    run: TestSameVerdictsAsTheGoFilter/^0$
    says: "want: "
edits:
  - file: internal/host/filter/kernel/program/flow.go
    old: |
      ne(shr(&f.control, layout.StampShift), &p.stamp)
    new: |
      eq(&f.control, 0)
