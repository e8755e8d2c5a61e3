about: A list's new entry counts before the floor has reached it.
tests:
  - package: internal/lab/sim
    run: TestAddressListsKeepThePromises
    says: "seed "
edits:
  - file: internal/core/policy/lists.go
    old: |
      f.join(e.list, e.From)
    new: |
      f.join(e.list, 0)
