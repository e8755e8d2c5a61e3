about: A shared snapshot is brought up to date without the edits that are for this host alone.
tests:
  - package: internal/lab/sim
    run: TestASharedSnapshotComesWithTheHostsOwnEdits
    says: "and after: true"
edits:
  - file: internal/controller/replica/pull.go
    old: |
      since = policy.Merge(nil, since, local)
    new: |
      since = policy.Merge(nil, since, nil)
