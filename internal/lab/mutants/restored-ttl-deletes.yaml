about: A ttl from a backup deletes a VM whose extension the restore has undone.
tests:
  - package: internal/controller/state
    run: TestATTLFromABackupOnlyStopsItsVM
    says: whose extension may be lost
edits:
  - file: internal/controller/state/apply/vm_disk.go
    old: |
      restored.ExpiryDoubted = v.Expires != 0
    new: |
      restored.ExpiryDoubted = false
