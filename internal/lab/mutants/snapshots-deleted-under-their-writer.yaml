about: Another host's sweep ends a deletion while the host that was taking the snapshot may still write.
tests:
  - package: internal/controller/state
    run: TestADeletionWaitsForACutOffHostThatMayStillWrite
    says: the other host's orders
edits:
  - file: internal/controller/state/apply/snapshot_commands.go
    old: |
      Writing: true,
    new: |
      Writing: false,
