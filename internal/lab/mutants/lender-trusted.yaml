about: A host does not check the hash of what it has borrowed.
tests:
  - package: internal/lab/sim
    run: TestALenderCanNeitherForgeNorStallALoad
    says: a snapshot that no replica made
edits:
  - file: internal/host/agent/core/borrow.go
    old: |
      case l.whole() && wire.SumOf(l.answer) == p.wanted[0].Sum:
    new: |
      case l.whole():
