about: A sweep goes on without a snapshot that it was told to keep and cannot read.
tests:
  - package: internal/host/repository
    run: TestASweepDeletesNothingWhileAKeptManifestIsAway
    says: damaged or gone
edits:
  - file: internal/host/repository/sweep.go
    old: |
      s.buffer)
      if err != nil {
      	return ofKept(o, err)
    new: |
      s.buffer)
      if err != nil && !errors.Is(err, ErrDamaged) {
      	return ofKept(o, err)
