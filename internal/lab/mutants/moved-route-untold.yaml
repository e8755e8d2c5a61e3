about: Other hosts are told a host's first route, and not the one of its next address.
sim: A host's directory is the log's at its head
edits:
  - file: internal/controller/replica/directory.go
    old: |
      news.Routed = is.Route != was.Route
    new: |
      news.Routed = was == blank || is == blank
