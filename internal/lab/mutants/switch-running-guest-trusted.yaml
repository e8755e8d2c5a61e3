about: A guest that has run on through a restore clears its disk of all doubt.
tests:
  - package: internal/lab/sim/disks
    run: TestRestoresKeepToTheLastSwitch
    says: No old copy boots
edits:
  - file: internal/controller/state/apply/disk_restore.go
    old: |
      running := *d
    new: |
      running := *d.BeyondDoubt()
