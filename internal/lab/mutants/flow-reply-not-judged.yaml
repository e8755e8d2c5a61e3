about: A record admits its replies, whatever the rules now say.
sim: One firewall
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/RevocationCutsOpenFlows
    says: wrongly allowed
edits:
  - file: internal/core/flow/flow.go
    old: |
      || r.judge(p.Policy, k) != policy.Allow {
    new: |
      {
