about: A restarted witness resumes from whatever roster is on its disk.
tests:
  - package: internal/lab/sim
    run: TestAWitnessDoesNotResumeFromAnOldRoster
    says: No lease outlives its session
edits:
  - file: internal/host/agent/core/roster.go
    old: |
      kept.Name == log.Name &&
    new: |

  - file: internal/host/agent/core/roster.go
    old: |
      log.Changes - kept.Changes
    new: |
      0
