about: A disk that is given up on a dead host is deleted when that returns.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: No disk is lost
edits:
  - file: internal/controller/state/fleet_disk.go
    old: |
      if discarded && !h.reachesStore() {
    new: |
      if false {
