about: A VM in a range takes the way from the outside to the holder of a pool's address.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/ARangeOverAPoolTakesNothingFromItsHolders
    says: "needless drop"
edits:
  - file: internal/host/filter/kernel/store/tables.go
    old: |
      if !tenant.hasRange(a) { // Otherwise the address may be another tenant's too.
    new: |
      if true {
