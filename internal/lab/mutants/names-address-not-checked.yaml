about: A host gives the address that a name had, and heeds neither its updates nor its filter.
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
  - file: internal/core/names/follow.go
    old: |
      e.Target.VM == op.VM.ID
    new: |
      e.Target.VM != 0
  - file: internal/core/names/follow.go
    old: |
      op.Kind == policy.DeleteVM
    new: |
      op.Kind == 0
