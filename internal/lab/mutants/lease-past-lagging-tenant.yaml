about: A host uses a grant once its head has the version, though it has left a tenant behind.
sim: No lease without what was confirmed
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      if g.version <= c.complete && g.asked.After(asked) {
    new: |
      if g.version <= c.head && g.asked.After(asked) {
