about: A host that goes on asking is never fenced, whatever it holds up.
tests:
  - package: internal/core/lease
    run: TestDeadHostsEarnASlowOneNoPatience
    says: enforced is false
edits:
  - file: internal/core/lease/patience.go
    old: |
      l.tracker.Age(now, l.tracker.Owes(slot))
    new: |
      0
