about: A late return turns off the seat of a host that has joined since.
tests:
  - package: internal/lab/sim
    run: TestALateReturn
    says: and the panel
edits:
  - file: internal/core/rollout/returns.go
    old: |
      h.Latest == ended.ID
    new: |
      true
