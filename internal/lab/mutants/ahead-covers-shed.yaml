about: A host that is behind with one tenant acknowledges the grants of another that it has shed.
tests:
  - package: internal/host/agent/core
    run: TestAHostSaysNothingAheadOfWhatItIsLoadingOrUnsureOf
    says: it acknowledges
edits:
  - file: internal/host/agent/core/aside.go
    old: |
      Except: slices.Clone(loading),
    new: |
      Except: nil,
