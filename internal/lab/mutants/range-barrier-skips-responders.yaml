about: The barrier of an egress rule for a network leaves out the hosts of the VMs in ranges.
tests:
  - package: internal/core/rollout
    run: TestAChangeConcernsEveryHostWhoseVerdictItAlters
    says: "does not concern its host"
edits:
  - file: internal/core/rollout/scope.go
    old: |
      case slices.ContainsFunc(l.network.Pools, r.CIDR.Overlaps), w.facts.MeetsRange(r.CIDR):
    new: |
      case slices.ContainsFunc(l.network.Pools, r.CIDR.Overlaps):
