about: A change that passes an address on deletes its binding after it has made the next.
tests:
  - package: internal/lab/sim
    run: TestOwnRangesKeepThePromises
    says: "seed "
edits:
  - file: internal/controller/state/change/ranges.go
    old: |
      return model.CountTrue(b.Kind == policy.DeleteVM) - model.CountTrue(a.Kind == policy.DeleteVM)
    new: |
      return 0
