about: An answer that a rename has overtaken is taken as sure.
tests:
  - package: internal/lab/sim
    run: TestNamesKeepThePromises
    says: "is confirmed"
edits:
  - file: internal/core/names/asking.go
    old: |
      e.At < p.renamedAt
    new: |
      e.At == 0
