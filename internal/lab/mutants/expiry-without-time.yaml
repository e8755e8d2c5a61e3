about: A rebooted host passes rules that have an end while nobody knows the time.
tests:
  - package: internal/lab/sim
    run: TestAHostThatIsToldNoTimePassesNoRuleThatMayHaveEnded
    says: "delivered"
edits:
  - file: internal/host/agent/core/expiry.go
    old: |
      said == wire.NoTime && c.memo.Mark.Time != 0
    new: |
      said == wire.NoTime
