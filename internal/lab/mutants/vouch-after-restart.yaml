about: A restarted witness vouches before it has the roster of sessions.
tests:
  - package: internal/core/lease
    run: TestAWitnessVouchesOnlyAsTheLastResort
    says: without the roster
edits:
  - file: internal/core/lease/witness.go
    old: |
      !w.Informed() || session == 0 || w.fences.has(host, session)
    new: |
      session == 0 || w.Informed() && w.fences.has(host, session)
