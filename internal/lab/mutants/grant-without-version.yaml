about: A host uses a grant before its filter holds the version that came with it.
tests:
  - package: internal/lab/sim
    run: TestAHostThatAsksButCannotApplyIsFenced
    says: No lease without what was confirmed
edits:
  - file: internal/host/agent/lease.go
    old: |
      grant{asked, version}
    new: |
      grant{asked, 0}
