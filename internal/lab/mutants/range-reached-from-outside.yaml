about: The outside reaches a VM at its address in a range.
tests:
  - package: internal/lab/sim
    run: TestOwnRangesKeepThePromises
    says: "seed "
edits:
  - file: internal/host/filter/userspace/path.go
    old: |
      return a == own && !table.InRange(own) || a != 0 && table.Floating(own) == a
    new: |
      return a == own || a != 0 && table.Floating(own) == a
