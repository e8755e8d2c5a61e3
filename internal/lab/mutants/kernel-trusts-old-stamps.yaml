about: The eBPF program trusts a record that release 0.3.0 stamped.
tests:
  - package: internal/host/filter/kernel
    run: TestNoStampOfRelease030IsTrusted
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program_policy.go
    old: |
      or(window[2], uint64(stampMark))
    new: |
      window[2]
