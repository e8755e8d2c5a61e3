about: Hosts forget their bytes before most controllers have the sheet.
tests:
  - package: internal/controller/usage
    run: TestNothingIsCountedTwice
    says: the bytes
edits:
  - file: internal/controller/usage/record.go
    old: |-
      if err := k.spread(ctx, next); err != nil {
    new: |-
      if _ = next; false {
