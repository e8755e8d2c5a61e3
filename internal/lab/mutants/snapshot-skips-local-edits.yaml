about: A shared snapshot is brought up to date without the edits that are for this host alone.
tests:
  - package: internal/lab/sim
    run: TestASharedSnapshotComesWithTheHostsOwnEdits
    says: "and after: true"
edits:
  - file: internal/controller/replica/catchup.go
    old: |
      Local: t.appendLocal(nil, h.Slot(), s.version),
    new: |
      Local: nil,
