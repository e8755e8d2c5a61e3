about: An old object is deleted before its encrypted form has been read back.
tests:
  - package: internal/host/repository
    run: TestEncryptionLosesNothingWhereverItFails
    says: does not read as its disk did
edits:
  - file: internal/host/repository/migrate_plain.go
    old: |
      _, err = r.read(ctx, on, e, b)
    new: |
      err = ctx.Err()
