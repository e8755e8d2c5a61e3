about: An old copy of a store passes for the store.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: No old copy boots
edits:
  - file: internal/core/vm/store.go
    old: |
      found.ID == s.ID && found.Generation >= s.Generation
    new: |
      found.ID == s.ID
