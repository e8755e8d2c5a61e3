about: An established connection is evicted like any other record.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/FloodsEvictNoConnectionAndRefuseNoFlow
    says: needless drop
edits:
  - file: internal/core/flow/records.go
    old: |
      if r.state == established {
    new: |
      if false {
