about: A host that gets its first member of a group is not sent the group's rules.
sim: No needless drop
edits:
  - file: internal/core/rollout/local.go
    old: |
      local.add(l.version, gained, ops...)
    new: |
      local.add(l.version, gained, ops[0])
