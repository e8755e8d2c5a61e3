about: A host gives the address that a name had, without a look at its filter.
tests:
  - package: internal/lab/sim
    run: TestNamesKeepThePromises
    says: "which has passed to"
edits:
  - file: internal/core/names/resolve.go
    old: |
      v.ID != 0 && v.ID == e.target.VM
    new: |
      v.ID != 0 || e.target.VM != 0
