about: A rule for a DNS name counts before the floor has reached it.
tests:
  - package: internal/lab/sim
    run: TestRulesByNameKeepThePromises
    says: "seed "
edits:
  - file: internal/core/policy/verdict.go
    old: |
      } else if s.byName && s.named(&r, peerAddr) {
    new: |
      } else if s.byName && s.named(&r, peerAddr) { from = 0
