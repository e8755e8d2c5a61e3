about: A host that has lost one round of large edits must pull them.
tests:
  - package: internal/lab/sim
    run: TestARoundThatIsLostIsRepeatedWithNoPull
    says: a host pulled an update
edits:
  - file: internal/controller/replica/send.go
    old: |
      case u.Omitted && k.omittedFrom == 0:
    new: |
      case u.Omitted && elseInRound:
