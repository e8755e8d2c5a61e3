about: A witness waits for a zone's fences behind every other host.
tests:
  - package: internal/controller/pulls
    run: TestAWitnessGetsAZonesFencesAheadOfTheFleet
    says: the witness waited
edits:
  - file: internal/controller/pulls/server.go
    old: |
      s.cfg.Source.Seated(host)
    new: |
      s.cfg.Source.Seated(0)
