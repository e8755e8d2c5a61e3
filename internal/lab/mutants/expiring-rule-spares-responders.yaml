about: A VM that may send everywhere only for a time changes its groups, and the hosts that judge its flows are not woken.
tests:
  - package: internal/lab/sim
    run: TestAJoinTakesOverFromAnEgressRuleThatExpires
    says: No needless drop
  - package: internal/lab/sim
    run: TestLeavingAGroupLeavesOnlyTheEgressRuleThatExpires
    says: delivered
  - package: internal/core/rollout
    run: TestAChangeConcernsEveryHostWhoseVerdictItAlters
    says: does not concern its host
edits:
  - file: internal/core/rollout/scope.go
    old: |
      return held && deadline == 0
    new: |
      return held && deadline >= 0
