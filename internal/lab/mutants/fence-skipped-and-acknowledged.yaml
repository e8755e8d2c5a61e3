about: A host acknowledges the fences that its update left out.
tests:
  - package: internal/lab/sim
    run: TestAHostThatWasSparedAFenceDoesNotAcknowledgeIt
    says: which is over at its version
edits:
  - file: internal/host/agent/core/update.go
    old: |
      c.witness.Skip(p.To)
    new: |
      c.witness.Update(p.To, entries)
