about: The host may send from a masquerading port, so a VM gets its answers.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/MasqueradingPortsAreNeverTheHosts
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/uplinks.go
    old: |
      not(g.is(packet.ICMP)), bpf.Drop)
    new: |
      not(g.is(packet.ICMP)), nextFilter)
