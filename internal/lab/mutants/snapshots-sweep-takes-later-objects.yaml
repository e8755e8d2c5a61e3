about: A sweep also deletes the objects of snapshots that came after its order.
tests:
  - package: internal/lab/sim/disks
    run: TestSnapshotsKeepTheirPromises
    says: stays whole
edits:
  - file: internal/host/repository/sweep.go
    old: |
      ours && o.Writer <= s.order.Writer && !spared[name]
    new: |
      ours && o.Writer > 0 && !spared[name]
