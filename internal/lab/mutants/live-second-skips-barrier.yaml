about: A change of a moving VM's groups, such as a quarantine, waits only for its first host.
tests:
  - package: internal/core/rollout
    run: TestAChangeOfAMovingVMConcernsBothItsHosts
    says: "concerns"
edits:
  - file: internal/core/rollout/scope.go
    old: |
      l.scoper.add(l.hosts[host].slot)
    new: |
      l.scoper.add(l.hosts[vm.Host|host&0].slot)
