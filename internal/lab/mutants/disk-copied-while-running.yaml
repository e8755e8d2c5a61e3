about: A move copies a disk before its host has said that the guest is off.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: "seed "
edits:
  - file: internal/controller/state/apply/transfer.go
    old: |
      case step == model.TransferStopping && v.IsOff() &&
    new: |
      case step == model.TransferStopping &&
