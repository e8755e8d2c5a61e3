about: Accepting a store makes the log forget the generations of its disks.
tests:
  - package: internal/lab/sim/disks
    run: TestNoOldDiskBootsUnlessItIsAccepted
    says: No generation falls
edits:
  - file: internal/controller/state/apply/accept.go
    old: |
      plain.Accepted = false
    new: |
      plain.Accepted, plain.Generation = false, 0
