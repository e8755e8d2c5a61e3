about: A VM's second host is no member of its groups, and so hears nothing of their rules.
tests:
  - package: internal/lab/sim
    run: TestLiveMovesKeepThePromises
    says: "seed "
edits:
  - file: internal/core/rollout/local.go
    old: |
      l.countFormOn(w, l.hosts[host], vm.Groups, delta)
    new: |
      l.countFormOn(w, l.hosts[host], map[bool][]id.Group{true: vm.Groups}[host == vm.Host], delta)
