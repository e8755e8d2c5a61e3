about: An agent trusts saved names that lack a rename which its filter has taken.
tests:
  - package: internal/lab/sim
    run: TestAnAgentTrustsItsSavedNamesOnlyIfTheyHaveEveryRename
    says: the next agent gives
edits:
  - file: internal/host/agent/core/names.go
    old: |
      m.Names = serial
    new: |
      m.Names = 0
