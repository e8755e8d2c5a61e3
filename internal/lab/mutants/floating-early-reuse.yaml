about: A released floating address goes to another tenant at once.
tests: [{package: internal/controller/api, run: TestAFloatingAddressReachesAnotherTenant, says: want "no_address"}]
edits:
  - file: internal/controller/state/store/floating.go
    old: |
      s.ledger.Oldest(r.Tenant) > r.Version
    new: |
      true
