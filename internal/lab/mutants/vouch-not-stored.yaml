about: A witness forgets its vouches when its agent restarts.
tests:
  - package: internal/lab/sim
    run: TestAVouchOutlastsItsWitnesses/restart
    says: No lease outlives its session
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      m.Vouched = now.Add(timing.Retry).UnixNano()
    new: |
      
