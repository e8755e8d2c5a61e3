about: A replica grants a request that the leader has doubted, and so has not noted.
tests:
  - package: internal/lab/sim
    run: TestADoubtedRequestIsWorthNoLease
    says: the log calls all its sessions lost
edits:
  - file: internal/controller/replica/answers.go
    old: |
      && !q.doubted {
    new: |
      {
