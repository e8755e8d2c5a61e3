about: A swap of an address list does not wait for the hosts whose VMs may call its entries.
tests:
  - package: internal/lab/sim
    run: TestAddressListsKeepThePromises
    says: "seed "
edits:
  - file: internal/core/rollout/scope.go
    old: |
      if slices.ContainsFunc((*g).egress, func(r policy.Rule) bool { return r.Peer == list }) {
    new: |
      if false {
