about: An agent keeps the time of day only in memory.
tests:
  - package: internal/lab/sim
    run: TestARuleExpiresWhileEveryControllerIsDown
    says: delivered
edits:
  - file: internal/host/agent/core/expiry.go
    old: |
      Time policy.Time `cbor:"1,keyasint"`
    new: |
      Time policy.Time `cbor:"-"`
