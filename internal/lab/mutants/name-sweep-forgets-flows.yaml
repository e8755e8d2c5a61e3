about: An answer that is over is forgotten while a flow still rests on it.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/AFlowOutlivesItsAnswer
    says: "domains.go"
edits:
  - file: internal/core/flow/answers.go
    old: |
      (!inUse || a.Until < first)
    new: |
      (inUse || first == 0)
