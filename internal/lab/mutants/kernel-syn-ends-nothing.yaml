about: In the eBPF program, a server's own SYN leaves its record of the reverse connection.
tests:
  - package: internal/host/filter/kernel
    run: TestSameVerdictsAsTheGoFilter/^2$
    says: "want: "
edits:
  - file: internal/host/filter/kernel/program/flow.go
    old: |
      p.updateRecord(layout.Vacant)
      			p.Return(0)
    new: |
      p.Return(0)
