about: A host takes an amendment that is older than its assignment.
tests:
  - package: internal/host/agent/core
    run: TestOnlyAnAmendmentThatContinuesTheAssignmentIsUsed
    says: after a late one
edits:
  - file: internal/host/agent/core/assignment.go
    old: |
      return !a.known || at > a.at
    new: |
      return !a.known || at != a.at
