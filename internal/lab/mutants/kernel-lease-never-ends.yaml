about: The eBPF program takes any lease for one that is in force.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/LeaseEndsAtItsDeadline
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program_arrive.go
    old: |
      ge(&p.now, &p.host.lease)
    new: |
      eq(&p.host.lease, 0)
