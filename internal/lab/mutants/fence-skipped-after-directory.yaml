about: A directory fills a gap in the fences though more were skipped after it was read.
tests:
  - package: internal/core/lease
    run: TestAWitnessAcknowledgesNoFenceThatItHasSkipped
    says: with a gap after version 10
edits:
  - file: internal/core/lease/fences.go
    old: |
      at < f.since
    new: |
      false
