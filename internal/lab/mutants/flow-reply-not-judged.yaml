about: A record admits its replies, whatever the rules now say.
sim: One firewall
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/RevocationCutsOpenFlows
    says: wrongly allowed
edits:
  - file: internal/core/flow/flow.go
    old: |
      reply, drop = r.allows(p, k, rec); reply
    new: |
      reply = true; reply
