about: A restore boots disks though most hosts have not reported.
tests:
  - package: internal/lab/sim/disks
    run: TestRestoresKeepToTheLastSwitch
    says: No old copy boots
edits:
  - file: internal/controller/state/apply/disk_restore.go
    old: |
      2*heard < asked
    new: |
      2*heard < 0*asked
