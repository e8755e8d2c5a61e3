about: A witness whose own renewal is late still waits for the replicas.
tests:
  - package: internal/core/lease
    run: TestAWitnessVouchesOnlyAsTheLastResort
    says: itself unserved
edits:
  - file: internal/core/lease/witness.go
    old: |
      !unserved && waited
    new: |
      waited
