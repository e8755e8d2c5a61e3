about: A lift opens on arrival, before earlier revocations have cleared.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/.*Lift
    says: wrongly allowed
edits:
  - file: internal/core/policy/block.go
    old: |
      b.to > s.Table.floor
    new: |
      b.to == id.Forever
