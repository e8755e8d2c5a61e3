about: A detachment that an update also undoes ends no flow.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/ADetachedAddressComesBackWithNoFlows
    says: wrongly allowed
edits:
  - file: internal/core/policy/detach.go
    old: |
      w.lapsed || w.lacking {
    new: |
      w.lacking {
