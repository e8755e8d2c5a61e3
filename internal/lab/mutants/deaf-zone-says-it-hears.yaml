about: A host does not say for how long its requests have gone unanswered.
tests:
  - package: internal/lab/sim
    run: TestChangesAreConfirmedSoonAfterAZoneIsLost/deaf_of_15
    says: was not confirmed in
edits:
  - file: internal/host/agent/lease.go
    old: |
      Unanswered: attempt.Unanswered,
    new: |
      Unanswered: 0,
