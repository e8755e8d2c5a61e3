about: A rebooted host opens its filter before it ends the rules that have expired.
tests:
  - package: internal/lab/sim
    run: TestAHostComesBackWithNoExpiredRule
    says: is leased, and still has the rule
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      if c.newMark {
    new: |
      if false {
