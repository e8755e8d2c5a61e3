about: A restore does not check what it reads.
tests:
  - package: internal/host/repository
    run: TestDamageToAnyObjectIsFound
    says: the restore gave
edits:
  - file: internal/host/repository/repository.go
    old: |
      !ok || !e.matches(content)
    new: |
      !ok
