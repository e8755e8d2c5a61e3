about: The eBPF program takes any lease for one that is in force.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/LeaseEndsAtItsDeadline
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/arrive.go
    old: |
      ge(&p.now, &p.host.Lease)
    new: |
      eq(&p.host.Lease, 0)
