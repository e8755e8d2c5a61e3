about: A witness that has given up its seat goes on vouching.
tests:
  - package: internal/lab/sim
    run: TestAWitnessThatShutsDown
    says: vouches after it has given
edits:
  - file: internal/host/agent/core/shutdown.go
    old: |
      c.witness.Retire()
    new: |
      _ = c.witness
