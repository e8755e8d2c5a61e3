about: A record outlives its peer, and serves the address's next owner.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/NextOwnerInheritsNoFlow
    says: wrongly allowed
edits:
  - file: internal/core/flow/records.go
    old: |
      r, ok := rs.established.peek(k)
    new: |
      k.peerVM = 0
      r, ok := rs.established.peek(k)
  - file: internal/core/flow/records.go
    old: |
      r.seen = now
    new: |
      r.seen, k.peerVM = now, 0
