about: A replica hears a tally before it has applied the joins that it speaks of.
tests:
  - package: internal/core/rollout
    run: TestATallyWaitsForItsJoins
    says: the old filter
edits:
  - file: internal/core/rollout/tally.go
    old: |
      tally.Joined > t.ledger.version
    new: |
      false
