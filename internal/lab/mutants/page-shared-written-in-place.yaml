about: A write edits a page that a frozen copy shares.
tests:
  - package: internal/controller/state
    run: TestRulesAreASetInEachGroup
    says: a write has changed what a published copy holds
edits:
  - file: internal/core/cow/page.go
    old: |
      p.owner == g && size <= room {
    new: |
      size <= room {
