about: An agent trusts saved zones that lack a delegation which its filter has taken.
tests:
  - package: internal/core/names
    run: TestEachNameHasOneOwnerThatTheHostKnowsWithNoQuestion
    says: corp
edits:
  - file: internal/core/names/saved.go
    old: |
      if at.Epoch != b.at.Epoch || b.serial < last {
    new: |
      if at.Epoch != b.at.Epoch {
