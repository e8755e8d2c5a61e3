about: An update that gives an address to another VM leaves that address's names sure.
tests:
  - package: internal/core/names
    run: TestNoNameIsAbsentIfItsNextHolderMayHaveBeenMissed
    says: want outcome
edits:
  - file: internal/core/names/follow.go
    old: |
      e.Target.VM == op.VM.ID
    new: |
      e.Target.VM != 0
