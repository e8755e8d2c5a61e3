about: The ports of a replaced instance go to another tenant at once.
tests:
  - package: internal/host/filter/kernel
    run: TestPortsRestWhenTheKernelsStateIsReplaced
    says: another tenant has the port
edits:
  - file: internal/host/filter/kernel/masquerade/inherit.go
    old: |
      if !slices.Contains(own, id) {
    new: |
      if !slices.Contains(own, id) && id == 0 {
  - file: internal/host/filter/kernel/program/resting.go
    old: |
      all(ne(within, 0), not(g.sharedPortsRest()))
    new: |
      ne(within, 0)
