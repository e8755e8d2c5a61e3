about: All witnesses pass a request on.
tests:
  - package: internal/lab/sim
    run: TestOneWitnessRelaysARequest
    says: were relayed
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      if i == relay {
    new: |
      if relay >= 0 {
