about: A schedule waits for other tenants' snapshots.
tests:
  - package: internal/lab/sim/disks
    run: TestSchedulesKeepTheirPromisesBesideObstacles
    says: at most one interval
edits:
  - file: internal/controller/state/store/schedule.go
    old: |
      other.Scheduled && other.Tenant == of.Tenant
    new: |
      other.Tenant != 0
