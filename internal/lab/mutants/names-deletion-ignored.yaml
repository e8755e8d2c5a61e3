about: A VM's deletion does not end its names.
tests:
  - package: internal/core/names
    run: TestANameThatLosesItsHolderIsAbsentWithNoQuestion
    says: want outcome
edits:
  - file: internal/core/names/follow.go
    old: |
      op.Kind == policy.DeleteVM
    new: |
      op.Kind == 0
