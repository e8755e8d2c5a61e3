about: A server's own SYN leaves its record of the reverse connection.
sim: One firewall
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/ABareSYNEndsItsOwnConnection
    says: wrongly allowed
edits:
  - file: internal/core/flow/flow.go
    old: |
      r.records.remove(k)
    new: |
      _ = k
