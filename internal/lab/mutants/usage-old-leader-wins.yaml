about: A deposed leader's sheet displaces its successor's.
tests:
  - package: internal/controller/usage
    run: TestNothingIsCountedTwice
    says: the bytes
edits:
  - file: internal/controller/usage/sheet.go
    old: |-
      cmp.Or(b.compare(a.rank),
    new: |-
      cmp.Or(a.compare(b.rank),
