about: A tenant reaches another's snapshot by its id.
tests:
  - package: internal/lab/sim/disks
    run: TestSnapshotsKeepTheirPromises
    says: another's disk
edits:
  - file: internal/controller/state/store/snapshot.go
    old: |
      found != nil && found.Tenant == owner {
    new: |
      found != nil {
