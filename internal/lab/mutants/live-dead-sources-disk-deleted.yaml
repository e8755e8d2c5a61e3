about: A move whose source was declared off deletes that disk, though the guest may have written to it since the copy.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: No disk is lost
edits:
  - file: internal/controller/state/apply/transfer_live.go
    old: |
      w.keepDisk(former)
    new: |
      _ = former
