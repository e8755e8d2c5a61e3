about: A restore does not check what it reads.
tests:
  - package: internal/host/repository
    run: TestDamageToAnyObjectIsFound
    says: the restore gave
edits:
  - file: internal/host/repository/repository.go
    old: |
      !ok || sha256.Sum256(content) != o.Sum
    new: |
      !ok || len(o.Sum) != sha256.Size
