about: A witness's head counts though it is of a log that has parted from this one.
tests:
  - package: internal/controller/replica
    run: TestAWitnessAcknowledgesNoFenceWithAnotherLogsVersions
    says: its word counts
edits:
  - file: internal/controller/replica/starts.go
    old: |
      a.Start, a.Reached()
    new: |
      a.Start, a.Head
