about: A host does not shed a tenant whose snapshot has come, however long that takes to prepare.
tests:
  - package: internal/lab/sim
    run: TestASnapshotThatTakesAHostTooLongCostsOnlyItsTenant
    says: a host was fenced
edits:
  - file: internal/host/agent/core/shed.go
    old: |
      l.asksPreparing++
    new: |
      l.asksPreparing = 0
  - file: internal/host/agent/core/shed.go
    old: |
      p.timeLeft(now) < within && now.Sub(p.heard) < timing.Renew
    new: |
      p.timeLeft(now) < within
