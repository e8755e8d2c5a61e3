about: A host gives its lease back, and its filter keeps it.
tests:
  - package: internal/lab/sim
    run: TestAHostThatShutsDownHoldsUpNoChange
    says: No lease outlives its session
edits:
  - file: internal/host/agent/core/shutdown.go
    old: |
      err := c.Filter.EndLease(); err != nil
    new: |
      err := error(nil); err != nil
