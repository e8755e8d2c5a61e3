about: A host takes every call at a new address as soon as it has reported it.
tests:
  - package: internal/lab/sim
    run: TestANewAddressWaitsForAHostThatIsCutOff
    says: it takes calls while
edits:
  - file: internal/host/agent/core/network.go
    old: |
      i >= 0 && a.AddressesAt != 0 {
    new: |
      i >= 0 {
