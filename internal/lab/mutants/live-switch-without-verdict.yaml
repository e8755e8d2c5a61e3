about: The log follows a guest to a target that has its disk, with no word from the source.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: "seed "
edits:
  - file: internal/controller/state/apply/transfer_live.go
    old: |
      case arrived && (w.HasLeft(v) || w.Ledger().Host(v.Host).Off):
    new: |
      case arrived:
