about: A witness acknowledges a fence, and its next agent resumes from a roster that lacks it.
tests:
  - package: internal/lab/sim
    run: TestAWitnessDoesNotResumeFromAnOldRoster
    says: No lease outlives its session
edits:
  - file: internal/host/agent/core/roster.go
    old: |
      len(entries) == 0 && !reset
    new: |
      !reset
