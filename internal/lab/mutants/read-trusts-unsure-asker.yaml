about: A leader takes any voter's request for a read as its word that no later leader exists.
tests:
  - package: internal/controller/consensus/core
    run: TestARequestStandsOnlyForASureVoterInTheLeadersTerm
    says: an old disk
edits:
  - file: internal/controller/consensus/core/readers.go
    old: |
      m.Sure && m.Read.Term == c.term
    new: |
      m.Read.Term == c.term
