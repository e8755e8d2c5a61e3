about: A schedule that begins again prunes the snapshots of the one before.
tests:
  - package: internal/lab/sim/disks
    run: TestSchedulesKeepTheirPromisesBesideObstacles
    says: A schedule prunes only its own
edits:
  - file: internal/controller/state/store/schedule.go
    old: |
      found.Version < of.Began
    new: |
      false
