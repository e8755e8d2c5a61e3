about: A host that was spared fences does not fetch them when it is given a seat.
tests:
  - package: internal/lab/sim
    run: TestHostsThatWereSparedFencesAcknowledgeThemOnceSeated
    says: lease to be lost
edits:
  - file: internal/host/agent/core/pull.go
    old: |
      c.memo.Seated && !c.witness.Current()
    new: |
      false
