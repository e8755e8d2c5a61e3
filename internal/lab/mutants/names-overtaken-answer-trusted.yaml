about: An answer that a rename has overtaken is taken as sure.
tests:
  - package: internal/lab/sim
    run: TestNamesKeepThePromises
    says: "is confirmed"
edits:
  - file: internal/core/names/book.go
    old: |
      t.news.renames != p.news.renames
    new: |
      t.news.renames > p.news.renames
