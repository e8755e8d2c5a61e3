about: A restore lets a source boot a disk that it has given up.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: whose guest went on
edits:
  - file: internal/controller/state/fleet_disk_restore.go
    old: |
      restored.Reclaimed = !w.holds(revision.GivenUpDisksStayOff)
    new: |
      restored.Reclaimed = w.holds(revision.GivenUpDisksStayOff)
