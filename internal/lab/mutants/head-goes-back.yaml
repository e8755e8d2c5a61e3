about: A filter takes a snapshot that is older than its head.
tests:
  - package: internal/core/policy
    run: TestARefusedUpdateChangesNothing
    says: an older reset
edits:
  - file: internal/core/policy/set.go
    old: |
      u.To < s.Head
    new: |
      false
