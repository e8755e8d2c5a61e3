about: A shared snapshot is brought up to date without the edits that are for this host alone.
sim: No needless drop
edits:
  - file: internal/controller/replica/pull.go
    old: |
      since = policy.Merge(nil, since, local)
    new: |
      since = policy.Merge(nil, since, nil)
