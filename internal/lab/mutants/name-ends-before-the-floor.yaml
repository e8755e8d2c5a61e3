about: A host forgets a pattern while the window still has its rule, so a swap of names drops packets.
tests:
  - package: internal/lab/sim
    run: TestRulesByNameKeepThePromises
    says: "seed "
edits:
  - file: internal/core/policy/domains.go
    old: |
      life.to = v
    new: |
      life.to = min(v, t.floor)
