about: A new leader excuses a session that its predecessor may have granted.
tests:
  - package: internal/lab/sim
    run: TestAFirstGrantIsWaitedOut
    says: No lease without what was confirmed
edits:
  - file: internal/core/lease/book.go
    old: |
      l.tracker.Excuse(opened)
    new: |
      l.tracker.Excuse(min(opened, 0))
