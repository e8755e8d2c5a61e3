about: A lift opens on arrival, before earlier revocations have cleared.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/.*Lift
    says: wrongly allowed
edits:
  - file: internal/core/policy/block.go
    old: |
      rest[0].to > s.Table.floor
    new: |
      rest[0].to == id.Forever
