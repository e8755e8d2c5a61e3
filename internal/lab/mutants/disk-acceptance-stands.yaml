about: The operator's word on one old copy of a disk holds for the next too.
tests:
  - package: internal/controller/state
    run: TestAnAcceptanceHoldsForOneOldCopyOnce
    says: the order stands
edits:
  - file: internal/controller/state/store/disk_reports.go
    old: |
      now.Accepted = d.Accepted && status.Signs.Has(vm.OldCopy)
    new: |
      now.Accepted = d.Accepted
