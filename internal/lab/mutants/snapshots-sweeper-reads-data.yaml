about: A host that only sweeps a series is given the keys to its data.
tests:
  - package: internal/host/repository
    run: TestARepositoryAndARevokedHostsKeysGiveOnlyThatHostsData
    says: whose work was a sweep
edits:
  - file: internal/node/signing/keys.go
    old: |
      if q.Writer > may.Chunks {
    new: |
      if q.Writer > may.Tables {
