about: A change that passes an address on deletes its binding after it has made the next.
tests:
  - package: internal/lab/sim
    run: TestOwnRangesKeepThePromises
    says: "seed "
edits:
  - file: internal/controller/state/change/ranges.go
    old: |
      if d.replaces {
    new: |
      if false {
