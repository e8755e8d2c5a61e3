about: Hosts are not told that a VM has another name.
tests:
  - package: internal/lab/sim
    run: TestNamesKeepThePromises
    says: "is confirmed"
edits:
  - file: internal/controller/state/tenant_names.go
    old: |
      policy.VM{Addr: d.After.Addr}
    new: |
      policy.VM{}
