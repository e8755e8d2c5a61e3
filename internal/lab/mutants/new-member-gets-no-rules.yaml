about: A host that gets its first member of a group is not sent the group's rules.
sim: No needless drop
edits:
  - file: internal/core/rollout/local.go
    old: |
      local.extend(gained, ops)
    new: |
      local.extend(gained, policy.AppendChange(local.ops, l.version, forget))
