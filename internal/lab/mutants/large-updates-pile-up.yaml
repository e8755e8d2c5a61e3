about: A slow host is sent each round, with all the large edits that it has yet to acknowledge.
tests:
  - package: internal/lab/sim
    run: TestASlowHostIsSentNoLargeUpdateOnTopOfAnother
    says: of edits
edits:
  - file: internal/controller/replica/rounds.go
    old: |
      heavy: cfg.MaxUpdate / 4
    new: |
      heavy: cfg.MaxUpdate << 10
