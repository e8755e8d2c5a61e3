about: The leader fences hosts for time in which it did not hear the witnesses.
tests:
  - package: internal/core/lease
    run: TestNoOneIsBlamedForTheLeadersOwnPause
    says: fenced [
edits:
  - file: internal/core/lease/patience.go
    old: |
      min(l.lateness(now, slot), now.Sub(l.witnessesMissed))
    new: |
      l.lateness(now, slot)
