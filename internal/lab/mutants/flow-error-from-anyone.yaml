about: A third VM can send ICMP errors about a flow.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/OnlyAFlowsEndsReportErrors
    says: wrongly allowed
edits:
  - file: internal/core/flow/flow.go
    old: |
      if peer.VM == 0 && p.Dst == r.VM.Addr {
    new: |
      if p.Dst == r.VM.Addr {
      peer.VM, _ = p.Policy.Table(r.Tenant).Lookup(quoted.Dst)
