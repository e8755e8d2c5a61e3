about: After a restore, a host boots a disk before the others have said whether they have a later one.
tests:
  - package: internal/controller/state
    run: TestARestoreBootsNoDiskThatAColdMoveLeftBehind
    says: before the other host has spoken
edits:
  - file: internal/core/reconcile/vms.go
    old: |
      folder.VM != spec.ID || disk.AwaitsCensus || disk.Unnoted {
    new: |
      folder.VM != spec.ID {
