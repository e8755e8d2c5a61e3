about: A witness does not pass requests on to the replicas.
tests:
  - package: internal/lab/sim
    run: TestAPartitionedHostStaysCurrent
    says: Progress once healed
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      if len(ask.Relay) > 0 &&
    new: |
      if false &&
