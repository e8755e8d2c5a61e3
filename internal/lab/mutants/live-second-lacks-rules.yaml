about: A VM's second host is no member of its groups, and so hears nothing of their rules.
tests:
  - package: internal/lab/sim
    run: TestLiveMovesKeepThePromises
    says: "seed "
edits:
  - file: internal/core/rollout/local.go
    old: |
      l.countMembers(w, h, p.vm.Groups, delta)
    new: |
      l.countMembers(w, h, map[bool][]id.Group{true: p.vm.Groups}[host == p.vm.Host], delta)
