about: A TCP segment with no record makes one, as conntrack's loose mode does.
sim: One firewall
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/ALostRecordEndsItsConnection
    says: these arrived
edits:
  - file: internal/core/flow/flow.go
    old: |
      (!ok || !rec.carries(&p.Packet))
    new: |
      ok && !rec.carries(&p.Packet)
