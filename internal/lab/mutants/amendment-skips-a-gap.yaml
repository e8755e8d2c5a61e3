about: A host takes an amendment that continues an assignment which it lacks.
tests:
  - package: internal/lab/sim
    run: TestAnAmendmentThatOvertakesAPullLosesNoVM
    says: a VM to be reported
edits:
  - file: internal/host/agent/core/assignment.go
    old: |
      || m.After > a.at ||
    new: |
      ||
