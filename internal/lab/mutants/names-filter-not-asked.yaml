about: A host gives the address that a name had, without a look at its filter.
tests:
  - package: internal/core/names
    run: TestANameThatChangesHandsIsNeverAbsent
    says: want outcome
edits:
  - file: internal/core/names/resolve.go
    old: |
      v.ID == e.Target.VM
    new: |
      v.ID != 0 || e.Target.VM != 0
