about: A host uses a grant before its filter holds the version that came with it.
sim: No lease outlives its session
edits:
  - file: internal/host/agent/lease.go
    old: |
      grant{asked, version}
    new: |
      grant{asked, 0}
