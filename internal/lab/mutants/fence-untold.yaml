about: Other hosts are not told of a fence, as they are not of a join.
sim: A host's directory is the log's at its head
edits:
  - file: internal/controller/replica/directory.go
    old: |
      (was.live || was == blank)
    new: |
      was == blank
