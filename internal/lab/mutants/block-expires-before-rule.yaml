about: A block is lifted while a rule that was to end first still holds.
tests:
  - package: internal/controller/state
    run: TestNoBlockIsLiftedBeforeARuleThatEndsEarlier
    says: and so the block
edits:
  - file: internal/controller/state/apply/expiry_turns.go
    old: |
      (rule == 0 || due < rule)
    new: |
      rule >= 0
