about: A host applies an update whose shared edits did not arrive whole.
sim: One firewall
edits:
  - file: internal/host/agent/core/update.go
    old: |
      edits, ok := wire.OpenShared(u.Shared, shared)
    new: |
      edits, _ := wire.OpenShared(u.Shared, shared)
      ok := true
  - file: internal/core/wire/shared.go
    old: |
      s.missing > 0 ||
    new: |
      false ||
