about: A read of a wide group gets the one that was unpacked last, though that is of another version.
tests:
  - package: internal/controller/state
    run: TestEachCopyOfTheStateHasItsOwnWideGroup
    says: port
edits:
  - file: internal/controller/state/store/pages_group.go
    old: |
      wide.packed != &packed[0] {
    new: |
      wide.ID != key {
