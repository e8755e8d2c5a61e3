about: A snapshot that is kept for a resumed load loses the word of when its floating addresses were attached.
tests:
  - package: internal/host/agent/core
    run: TestAResumedLoadStillTellsOfADetachmentThatItsSnapshotHides
    says: the filter is given
edits:
  - file: internal/host/agent/core/shed.go
    old: |
      l.overtaken = &k
    new: |
      k.Attached, l.overtaken = nil, &k
