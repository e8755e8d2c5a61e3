about: An answer opens flows long after its TTL.
tests:
  - package: internal/lab/sim
    run: TestRulesByNameKeepThePromises
    says: "seed "
edits:
  - file: internal/core/policy/domains.go
    old: |
      >= max(s.naming.Opened, 1)
    new: |
      >= 1
