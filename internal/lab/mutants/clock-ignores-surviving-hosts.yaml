about: Wall clocks measure an outage of the controllers, though a host has run through it.
tests:
  - package: internal/controller/clock
    run: TestOneHostThatHasRunOnOutweighsEveryWallClock
    says: "has ended early"
edits:
  - file: internal/controller/clock/resume.go
    old: |
      case survivors != nil:
    new: |
      case survivors != nil && false:
