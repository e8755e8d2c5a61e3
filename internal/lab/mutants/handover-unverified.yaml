about: The importer takes a handover without comparing its digest.
tests:
  - package: internal/controller/importer
    run: TestTheDigestShowsAFieldThatTheEncodingOrTheFrozenTypesLose
    says: is imported
edits:
  - file: internal/controller/importer/handover/file.go
    old: |
      if digestOf(s) != digest {
    new: |
      if false {
