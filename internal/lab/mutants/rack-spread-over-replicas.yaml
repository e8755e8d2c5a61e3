about: Any replica takes a cold pull, so each sends the rack its own copies.
tests:
  - package: internal/lab/sim
    run: TestARackThatWasCutOffIsSentWhatItMissedOnce
    says: the replicas sent it the changes
edits:
  - file: internal/host/agent/core/transfer.go
    old: |
      p.unanswered < seekTries
    new: |
      p.unanswered < 0
