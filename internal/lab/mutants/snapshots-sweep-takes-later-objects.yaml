about: A sweep also deletes the objects of snapshots that came after its order.
tests:
  - package: internal/lab/sim/disks
    run: TestSnapshotsKeepTheirPromises
    says: stays whole
edits:
  - file: internal/host/repository/sweep.go
    old: |
      !ours || o.Writer > s.order.Writer || needed[o]
    new: |
      !ours || needed[o]
