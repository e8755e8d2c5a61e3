about: A restarted agent takes the answer to its predecessor's request for its own.
tests:
  - package: internal/core/lease
    run: TestAHolderTriesOtherReplicas
    says: another holder takes the request
edits:
  - file: internal/core/lease/holder.go
    old: |
      salt: rand.Uint64()
    new: |
      salt: 1
