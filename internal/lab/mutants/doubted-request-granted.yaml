about: A replica grants a request that the leader has doubted, and so has not noted.
tests:
  - package: internal/lab/sim
    run: TestADoubtedRequestIsWorthNoLease
    says: the log calls all its sessions lost
edits:
  - file: internal/controller/replica/renewals.go
    old: |
      q.host); doubted {
    new: |
      q.host); doubted && false {
