about: A controller that restarts forgets how long blocks have lasted, and keeps one that has ended for as long again.
tests:
  - package: internal/controller
    run: TestABlockThatEndsWhileItsControllerIsDownIsLiftedAtItsStart
    says: "never: a block is lifted"
edits:
  - file: internal/controller/home/deadlines.go
    old: |
      clock.Resume(saved.Saved,
    new: |
      clock.Resume(clock.Saved{},
