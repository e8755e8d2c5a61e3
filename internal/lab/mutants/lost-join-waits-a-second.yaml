about: A host that returns cold rests a whole second though its join may be lost.
tests:
  - package: internal/lab/sim
    run: TestAHostWhoseJoinIsLost
    says: for its lease
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      c.memo.Session == 0 && a.Joining
    new: |
      false
