about: A swap of an address list does not wait for the hosts whose VMs may call its entries.
tests:
  - package: internal/lab/sim
    run: TestAddressListsKeepThePromises
    says: "seed "
edits:
  - file: internal/core/rollout/scope.go
    old: |
      l.concernGroups(w, sendingTo(list))
    new: |
      
