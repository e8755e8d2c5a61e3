about: A schedule from a backup prunes snapshots that a later setting would have kept.
tests:
  - package: internal/controller/state
    run: TestAScheduleFromABackupPrunesNothingUntilItsKeepIsGivenAgain
    says: a schedule that may have been changed
edits:
  - file: internal/controller/state/store/schedule.go
    old: |
      return v.KeepDoubted ||
    new: |
      return
