about: A host waits for a lender for as long as that answers.
tests:
  - package: internal/lab/sim
    run: TestALenderCanNeitherForgeNorStallALoad
    says: the others' leases
edits:
  - file: internal/host/agent/core/borrow.go
    old: |
      const borrowTime = timing.Renew
    new: |
      const borrowTime = time.Hour
