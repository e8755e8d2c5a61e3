about: A new leader counts a barrier from when it applied the change, though its predecessor's later grants may have lacked that.
tests:
  - package: internal/core/lease
    run: TestANewLeaderCountsABarrierFromItsElection
    says: was confirmed within
edits:
  - file: internal/core/lease/leader.go
    old: |
      l.demanded.VersionAt
    new: |
      l.tracker.VersionAt
