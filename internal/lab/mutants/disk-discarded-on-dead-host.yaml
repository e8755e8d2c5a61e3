about: A disk that is given up on a dead host is deleted when that returns.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: No disk is lost
edits:
  - file: internal/controller/state/apply/disk.go
    old: |
      if discarded && !h.ReachesStore() {
    new: |
      if false {
