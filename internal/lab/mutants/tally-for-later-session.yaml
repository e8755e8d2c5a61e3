about: An old tally counts for a session that began after it.
tests:
  - package: internal/core/rollout
    run: TestAnOldTallyIsNotTheNextFilters
    says: the new filter
edits:
  - file: internal/core/rollout/tally.go
    old: |
      c.joined <= joined
    new: |
      true
