about: A replica that steps in for a host does not tell its sender that the host has answered.
tests:
  - package: internal/lab/sim
    run: TestABackOffEndsOnceAnyReplicaHasHeardTheHost
    says: Progress once healed
edits:
  - file: internal/controller/replica/tidings.go
    old: |
      case awaited && w.stepsIn:
    new: |
      case false:
