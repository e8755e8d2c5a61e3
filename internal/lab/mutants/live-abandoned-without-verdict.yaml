about: The log ends a recalled move with no word from the source.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: "seed "
edits:
  - file: internal/controller/state/apply/transfer_live.go
    old: |
      case w.HasStayed(v):
    new: |
      case v.Transfer.Step == model.TransferRecalling:
