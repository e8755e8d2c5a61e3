about: A VM can call an address for ever from the port of an old connection.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/AFlowOutlivesItsAnswer
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/flow.go
    old: |
      p.SetIf(anew, &p.flow.control, 0)
    new: |
      
