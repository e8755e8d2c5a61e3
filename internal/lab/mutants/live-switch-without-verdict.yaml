about: The log follows a guest to a target that has its disk, with no word from the source.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: "seed "
edits:
  - file: internal/controller/state/transfer_live.go
    old: |
      case arrived && (w.hasLeft(v) || w.ledger.Host(v.Host).Off):
    new: |
      case arrived:
