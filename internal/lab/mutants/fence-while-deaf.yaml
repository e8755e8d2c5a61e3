about: The leader fences hosts for time in which it did not hear the witnesses.
tests:
  - package: internal/core/lease
    run: TestNoOneIsBlamedForTheLeadersOwnPause
    says: fenced [
edits:
  - file: internal/core/lease/leader.go
    old: |
      now.Sub(l.witnessesMissed) >= patience
    new: |
      true
