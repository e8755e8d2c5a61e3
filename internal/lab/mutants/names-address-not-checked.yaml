about: A host gives the address that a name had, without a look at its filter.
tests:
  - package: internal/lab/sim
    run: TestNamesKeepThePromises
    says: "which has passed to"
edits:
  - file: internal/core/names/resolve.go
    old: |
      v.ID == e.Target.VM
    new: |
      v.ID != 0 || e.Target.VM != 0
