about: A host repeats its request to the same replica.
tests:
  - package: internal/lab/sim
    run: TestAHostFindsTheOneControllerThatHearsIt
    says: Progress once healed
edits:
  - file: internal/core/lease/holder.go
    old: |
      Replica: h.missed}
    new: |
      Replica: 0}
