about: Hosts are not told that a VM has another name.
tests:
  - package: internal/lab/sim
    run: TestNamesKeepThePromises
    says: "is confirmed"
edits:
  - file: internal/controller/state/change/names.go
    old: |
      policy.VM{ID: v.ID, Addr: v.Addr}
    new: |
      policy.VM{}
