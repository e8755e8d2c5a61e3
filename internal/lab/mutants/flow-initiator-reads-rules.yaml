about: The initiator's host judges a flow between VMs by its own, perhaps late, rules.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/TheInitiatorsHostReadsNoRule
    says: needless drop
edits:
  - file: internal/core/flow/flow.go
    old: |
      return r.answers(p, inbound)
    new: |
      if reply, _ = r.answers(p, inbound); reply { return true, 0 }
      k, _ := keyOfCall(&p.Header, p.Peer, outbound)
      return false, packet.Denial(r.judge(p, k, policy.Naming{}))
