about: A host applies only the changes after the segment that its rack shares.
tests:
  - package: internal/lab/sim
    run: TestARackThatWasCutOffIsSentWhatItMissedOnce
    says: No lease without what was confirmed
edits:
  - file: internal/host/agent/core/pull.go
    old: |
      len(t.Segment) > 0
    new: |
      false
