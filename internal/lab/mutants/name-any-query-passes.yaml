about: A rule for one DNS name lets its VMs look up any other.
tests:
  - package: internal/lab/sim
    run: TestRulesByNameKeepThePromises
    says: "seed "
edits:
  - file: internal/core/policy/domains.go
    old: |
      return slices.Contains(s.naming.Asked.Covering, life.digest)
    new: |
      return true
