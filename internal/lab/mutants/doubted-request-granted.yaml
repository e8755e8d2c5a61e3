about: A replica grants a request that the leader has doubted, and so has not noted.
tests:
  - package: internal/lab/sim
    run: TestADoubtedRequestIsWorthNoLease
    says: the log calls all its sessions lost
edits:
  - file: internal/core/lease/book.go
    old: |
      came.Sub(b.elected) > firstHeard { return wire.Verdict{}
    new: |
      came.Sub(b.elected) > firstHeard { return v
