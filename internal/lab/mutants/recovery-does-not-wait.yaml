about: A VM recovers by itself as soon as its host is lost.
tests:
  - package: internal/lab/sim/disks
    run: TestRecoveriesKeepTheirPromises
    says: A VM recovers by itself only if
edits:
  - file: internal/controller/state/apply/recovery.go
    old: |
      if from != nil && due <= w.at {
    new: |
      if from != nil {
