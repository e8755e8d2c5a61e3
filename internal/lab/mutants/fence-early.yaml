about: A session is fenced once it is late, so an agent has no time to restart.
tests:
  - package: internal/lab/sim
    run: TestAnAgentRestartsWhileAnOutage
    says: seed
edits:
  - file: internal/core/lease/patience.go
    old: |
      blamed < timing.Fence
    new: |
      blamed < timing.Late
