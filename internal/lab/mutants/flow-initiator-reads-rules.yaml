about: The initiator's host judges a flow between VMs by its own, perhaps late, rules.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/TheInitiatorsHostReadsNoRule
    says: needless drop
edits:
  - file: internal/core/flow/flow.go
    old: |
      return r.answers(p, inbound), 0
    new: |
      if r.answers(p, inbound) { return true, 0 }
      k, _ := keyOfCall(&p.Header, p.Peer, outbound)
      return false, packet.Denial(r.judge(p.Policy, k))
