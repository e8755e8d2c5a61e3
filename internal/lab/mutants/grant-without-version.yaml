about: A host uses a grant before its filter holds the version that came with it.
tests:
  - package: internal/lab/sim
    run: TestManySlowHostsHoldABarrier
    says: No lease without what was confirmed
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      var asked time.Time
    new: |
      var asked time.Time
      for i := range c.grants { c.grants[i].version = 0 }
