about: A window takes a later root as its old one before the floor has reached it, so a host that loads the tenant enforces only part of the window.
tests:
  - package: internal/core/rollout
    run: TestAWindowIsWhatATableMakesOfTheSameOps
    says: "seed "
edits:
  - file: internal/core/rollout/facts.go
    old: |
      if floor >= r.next.version {
    new: |
      if floor+1 >= r.next.version {
