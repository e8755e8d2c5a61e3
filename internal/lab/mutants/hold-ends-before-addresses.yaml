about: A restore's hold ends before every host has listed its addresses.
tests:
  - package: internal/lab/sim
    run: TestNoHostServesWithoutTheBarOfAnAddressThatWasGainedAfterTheBackup
    says: reach the address
edits:
  - file: internal/controller/state/apply/apply.go
    old: |
      w.Ledger().SetUnlisted(h, true)
    new: |
      w.Ledger().SetUnlisted(h, false)
