about: A tally has the version that a host was last sent, and not the one that it acknowledged.
sim: No lease without what was confirmed
edits:
  - file: internal/controller/replica/tidings.go
    old: |
      t.awaited.Add(host, a.Head,
    new: |
      t.awaited.Add(host, max(a.Head, k.sent),
