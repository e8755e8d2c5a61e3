about: A VM is recovered while too few hosts are up to note its new disk.
tests:
  - package: internal/lab/sim/disks
    run: TestNoRecoveryGivesADiskUpInVain
    says: A VM that is recovered runs
edits:
  - file: internal/controller/state/store/recovery.go
    old: |
      && s.hasTooFewNoters():
    new: |
      && false:
