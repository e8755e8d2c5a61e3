about: Any majority's results count, also before the log's checks are compared, or against a leader that has not restarted.
tests:
  - package: internal/controller/consensus/core
    run: TestVotersThatAllReplayWronglyShowNothing
    says: a false result was shown
edits:
  - file: internal/controller/consensus/core/checks.go
    old: |
      min(k.led, c.mostVotersMatch())
    new: |
      c.mostVotersMatch()
