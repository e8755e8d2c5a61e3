about: The address of a deleted VM in a range joins the pools' free list.
tests:
  - package: internal/lab/sim
    run: TestOwnRangesKeepThePromises
    says: "seed "
edits:
  - file: internal/core/rollout/window.go
    old: |
      if a := left[i].vm.Addr; !left[i].onlyGroups && !left[i].ranged && !w.bound(a) {
    new: |
      if a := left[i].vm.Addr; !left[i].onlyGroups && !w.bound(a) {
