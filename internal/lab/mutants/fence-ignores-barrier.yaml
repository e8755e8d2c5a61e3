about: A host that goes on asking is never fenced, whatever it holds up.
tests:
  - package: internal/lab/sim
    run: TestAHostThatCannotPullHoldsABarrierNoLonger
    says: for a change to be confirmed
edits:
  - file: internal/core/lease/patience.go
    old: |
      l.tracker.Age(now, l.tracker.Owes(slot))
    new: |
      0
