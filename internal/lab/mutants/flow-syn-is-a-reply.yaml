about: A SYN on the ports of an open connection passes as its reply.
sim: One firewall
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/RepliesNeedTheirFlow
    says: wrongly allowed
edits:
  - file: internal/core/flow/flow.go
    old: |
      if isSYN(&p.Header) {
    new: |
      if false {
