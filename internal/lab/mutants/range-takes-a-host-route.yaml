about: A host routes the address of a VM in a range to itself.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/AHostStillReachesTheAddressesOfARange
    says: "needless drop"
edits:
  - file: internal/host/filter/kernel/repair.go
    old: |
      if r.Ranged == 0 { // The host may need its route to an address that a tenant has chosen.
    new: |
      if true {
