about: The next agent takes up a session that was given back.
tests:
  - package: internal/lab/sim
    run: TestALateReturn
    says: No lease outlives its session
edits:
  - file: internal/host/agent/core/shutdown.go
    old: |
      offered <= m.Returned
    new: |
      false
