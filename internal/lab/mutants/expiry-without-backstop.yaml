about: Only the leader ends a rule, so it outlasts an outage.
tests:
  - package: internal/lab/sim
    run: TestARuleExpiresWhileEveryControllerIsDown
    says: delivered
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      c.expireRules(now) } if c.memo.Epoch == 0 {
    new: |
      }
      if c.memo.Epoch == 0 {
