about: A session holds barriers from its join.
tests:
  - package: internal/lab/sim
    run: TestASessionHoldsNoBarrierBeforeItsFirstGrant
    says: a change to be confirmed
edits:
  - file: internal/core/lease/book.go
    old: |
      l.tracker.Excuse(opened)
    new: |
      _ = opened
