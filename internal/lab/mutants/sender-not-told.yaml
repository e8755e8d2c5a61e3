about: A replica that steps in for a host does not tell its sender that the host has answered.
tests:
  - package: internal/lab/sim
    run: TestABackOffEndsOnceAnyReplicaHasHeardTheHost
    says: Progress once healed
edits:
  - file: internal/controller/replica/step.go
    old: |
      case awaited && !r.rounds.sendsTo(slot):
    new: |
      case false:
