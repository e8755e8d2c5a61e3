about: A host sheds a tenant that overwhelms it as soon as that is behind.
sim: No needless drop
edits:
  - file: internal/host/agent/core/shed.go
    old: |
      if stuckDark ||
    new: |
      if l.cut || stuckDark ||
