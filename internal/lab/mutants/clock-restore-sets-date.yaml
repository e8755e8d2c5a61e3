about: After a restore, the lone voter's wall clock sets the date.
tests:
  - package: internal/controller/clock
    run: TestNoOneClockEndsOrRevivesAnythingAfterARestore
    says: "has ended early"
edits:
  - file: internal/controller/clock/keeper.go
    old: |
      if !p.clock.Restored || p.voterIsSeconded() {
    new: |
      if true {
