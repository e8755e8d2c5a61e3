about: A flow is cut when the answer that opened it is over.
tests:
  - package: internal/lab/sim
    run: TestRulesByNameKeepThePromises
    says: "seed "
edits:
  - file: internal/core/flow/answers.go
    old: |
      policy.Naming{Answers: &r.Answers, Opened: opened}
    new: |
      policy.Naming{Answers: &r.Answers, Opened: max(opened, policy.MomentOf(p.Now))}
