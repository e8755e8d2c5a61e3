about: A restarted witness vouches before it has the roster of sessions.
tests:
  - package: internal/core/lease
    run: TestAWitnessVouchesOnlyAsTheLastResort
    says: without the roster
edits:
  - file: internal/core/lease/witness.go
    old: |
      !w.whole || session == 0 || w.fenced(host, session)
    new: |
      session == 0 || w.whole && w.fenced(host, session)
