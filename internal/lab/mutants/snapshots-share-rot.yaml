about: A snapshot shares an object of its parent without comparing the bytes.
tests:
  - package: internal/host/repository
    run: TestAChildSendsWhatItsParentHasLost
    says: does not read as its disk did
edits:
  - file: internal/host/repository/take.go
    old: |
      !bytes.Equal(stored, content)
    new: |
      len(stored) != len(content)
