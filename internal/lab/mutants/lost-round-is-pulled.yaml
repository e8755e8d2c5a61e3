about: A host that has lost a round of large edits twice must pull them.
tests:
  - package: internal/lab/sim
    run: TestARoundThatIsLostTwice
    says: a host pulled an update
edits:
  - file: internal/controller/replica/send.go
    old: |
      case u.Omitted && k.omittedFrom == 0 && !choked:
    new: |
      case u.Omitted && elseInRound:
