about: A session is fenced once it is late, so an agent has no time to restart.
tests:
  - package: internal/lab/sim
    run: TestAnAgentRestartsWhileAnOutage
    says: seed
edits:
  - file: internal/core/lease/leader.go
    old: |
      patience := timing.Fence
    new: |
      patience := timing.Late
