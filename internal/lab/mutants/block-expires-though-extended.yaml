about: An expiry lifts a block that has been extended since.
tests:
  - package: internal/controller/state
    run: TestAddingABlockAgainNeverEndsItSooner
    says: an extension overtook
edits:
  - file: internal/controller/state/apply/expiry.go
    old: |
      && b.Timed == x.Timed
    new: |
      && true
