about: The voters' wall clocks alone measure a power cut.
tests:
  - package: internal/controller/clock
    run: TestWitnessesOutvoteAClockThatIsSetBackInAPowerCut
    says: "works again"
edits:
  - file: internal/controller/clock/resume.go
    old: |
      if !marked && m.Host != 0 && !p.clock.Restored {
    new: |
      if !marked || m.Host != 0 {
