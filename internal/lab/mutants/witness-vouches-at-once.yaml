about: A witness vouches without waiting for the replicas to answer.
tests:
  - package: internal/lab/sim
    run: TestAPartitionedHostStaysCurrent
    says: "vouched for: true"
edits:
  - file: internal/core/lease/witness.go
    old: |
      waited < timing.WitnessSilence
    new: |
      waited < 0
