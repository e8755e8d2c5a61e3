about: A witness acknowledges a fence, and its next agent resumes from a roster that lacks it.
tests:
  - package: internal/lab/sim
    run: TestAWitnessDoesNotResumeFromAnOldRoster
    says: No lease outlives its session
edits:
  - file: internal/host/agent/update.go
    old: |
      len(entries) > 0 || p.Reset
    new: |
      p.Reset
