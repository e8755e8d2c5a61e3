about: A VM is deleted by an expiry that was planned before its ttl was extended.
tests:
  - package: internal/controller/state
    run: TestAVMIsDeletedOnTimeUnlessTheLogHasAnExtensionFirst
    says: the entry
edits:
  - file: internal/controller/state/change/vm_life.go
    old: |
      stored.Due() > by
    new: |
      by == 0
