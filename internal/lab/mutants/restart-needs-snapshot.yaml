about: A restarted agent ignores its filter's head, and loads everything again.
tests:
  - package: internal/lab/sim
    run: TestARestartedAgentResumesWithNoSnapshot
    says: the agent of session
edits:
  - file: internal/host/agent/core/core.go
    old: |
      c.profileAt = max(m.At, s.Head)
    new: |
      c.profileAt, c.epoch = max(m.At, s.Head), 0
