about: A lane tallies the acknowledgement of a filter that is not the session's.
tests:
  - package: internal/controller/replica
    run: TestALaneTalliesOnlyTheSessionsOwnFilter
    says: a clone
edits:
  - file: internal/controller/replica/tidings.go
    old: |
      k.sole && k.token == a.Token
    new: |
      k.sole
