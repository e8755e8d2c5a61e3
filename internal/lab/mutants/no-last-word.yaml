about: A witness that loses its seat says no more.
tests:
  - package: internal/lab/sim
    run: TestUnseatingMostWitnesses
    says: for a change to be confirmed
edits:
  - file: internal/host/agent/core/update.go
    old: |
      c.witness.Unseat(now, u.To)
    new: |
      c.witness.Unseat(now, 0)
