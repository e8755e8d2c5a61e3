about: An ID token signs in a second time.
tests:
  - package: internal/controller/state
    run: TestAnIDTokenSignsInOnceThroughLoadsAndRestores
    says: a replay works
edits:
  - file: internal/controller/state/apply/signin.go
    old: |
      case spent != nil:
    new: |
      case spent != nil && false:
