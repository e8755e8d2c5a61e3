about: No other host notes a switch in place of one that cannot.
tests:
  - package: internal/lab/sim/disks
    run: TestRestoresKeepToTheLastSwitch
    says: No old copy boots
edits:
  - file: internal/controller/state/apply/disk_notes.go
    old: |
      widely = !await(left.Host) || widely
    new: |
      await(left.Host)
